package packs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
)

func TestOtherRestoresStandStillForACriticalOneButNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		wait := func(priority Priority, refs int) time.Duration {
			began := time.Now()
			leave, err := g.enter(t.Context(), priority, refs)
			require.NoError(t, err)
			leave()
			return time.Since(began)
		}
		g.pause()
		assert.Zero(t, wait(Critical, mostCost))
		assert.Zero(t, wait(Backup, mostCost))
		assert.Zero(t, wait(Restore, leastCost), "a listing, or one small file")
		assert.Equal(t, pauseFor, wait(Restore, mostCost))

		endless, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for g.pause(); pace.Sleep(endless, noticeGap); {
				g.pause()
			}
		}()
		synctest.Wait()
		assert.InDelta(t, longestPause, wait(Restore, mostCost), float64(3*pauseFor))
		var waited time.Duration
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			waited += wait(Restore, mostCost)
		}
		assert.InDelta(t, time.Minute/pauseShare, waited, float64(time.Second))
	})
}

func TestAnOpeningGivesWayForOnePauseAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Service
		wait := func() time.Duration {
			began := time.Now()
			s.GiveWay(t.Context())
			return time.Since(began)
		}
		assert.Zero(t, wait())
		s.gate.pause()
		time.AfterFunc(noticeGap, s.gate.pause)
		assert.Equal(t, pauseFor, wait())
	})
}
