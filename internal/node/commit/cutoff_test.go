package commit

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

func TestACutOffNodeEndsOnlyTheWorkThatHasLastedLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cutOff atomic.Bool
		c := &Committer{cutOffWatch: cutOffWatch{isCutOff: cutOff.Load}}
		for range 2 { // the watch rests in between
			done, finish := c.UntilCutOff(t.Context())
			old, stopOld := c.UntilCutOff(t.Context())
			finish()
			time.Sleep(time.Minute)
			require.NoError(t, old.Err())

			young, stopYoung := c.UntilCutOff(t.Context())
			cutOff.Store(true)
			time.Sleep(2 * cutOffPoll)
			require.Equal(t, []bool{false, true, false}, []bool{WasCutOff(done), WasCutOff(old), WasCutOff(young)})
			time.Sleep(wire.SuspectAfter)
			require.True(t, WasCutOff(young))
			stopOld()
			stopYoung()
			cutOff.Store(false)
		}
	})
}
