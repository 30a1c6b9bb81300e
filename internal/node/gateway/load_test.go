package gateway

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAnEntryNodeTellsHowBusyItHasBeen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var load entryLoad
		after := func(perThread int) (told api.EntryLoad) {
			for range perThread * runtime.GOMAXPROCS(0) {
				told = load.count()
			}
			return told
		}
		require.Equal(t, api.EntryLoad_ENTRY_ROOMY, after(1))
		require.Equal(t, api.EntryLoad_ENTRY_FAIR, after(roomyPerThread))
		require.Equal(t, api.EntryLoad_ENTRY_CROWDED, after(crowdedPerThread))
		time.Sleep(time.Second)
		require.Equal(t, api.EntryLoad_ENTRY_CROWDED, after(1))
		time.Sleep(time.Minute)
		require.Equal(t, api.EntryLoad_ENTRY_ROOMY, after(1))
	})
}
