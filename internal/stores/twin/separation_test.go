package twin

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

func TestF46_TimeInTouchThatWaitsForATickNeverShortensALaterPause(t *testing.T) {
	for name, between := range map[string]func(*separation){
		"a long silence": func(*separation) { time.Sleep(2 * inTouchFor) },
		"a failed tick":  func(p *separation) { p.fill(new(catalog.Tick), false) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var p separation
				p.begin()
				time.Sleep(touchGap)
				p.heard()
				p.fill(&catalog.Tick{Elapsed: int64(tickGap)}, true)
				between(&p)
				next := &catalog.Tick{Elapsed: int64(time.Minute)}
				p.fill(next, true)
				require.Zero(t, next.Together)
			})
		})
	}
}
