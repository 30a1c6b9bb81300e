package twin

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestR17_AnErasureMeetsThePolicysLockHoweverSoonItComes(t *testing.T) {
	simulate(t, func(r *rig) {
		r.propose("records", site.Year, site.Year)
		time.Sleep(2 * time.Hour)
		first, second := r.backup(west, laptop()), r.backup(east, laptop())
		require.Nil(r, r.stored(first).Lock)
		require.Zero(r, r.erase(west, second))
		require.Equal(r, vault.Locked, r.erase(east, first))
		require.NotNil(r, r.stored(first).Lock)
	})
}

func TestR17_ABackupsOwnRetentionDoesNotOutrunAPolicysLock(t *testing.T) {
	for name, wait := range map[string]time.Duration{"in force": 2 * time.Hour, "waiting": time.Minute} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(r *rig) {
				r.propose("records", site.Year, site.Year)
				time.Sleep(wait)
				brief := laptop()
				brief.Keep = span(time.Second)
				ids := []vault.BackupID{r.backup(east, brief), r.backup(east, brief)}
				time.Sleep(2 * time.Hour)
				require.Equal(r, []int{0}, r.surviving(ids))
				require.NotNil(r, r.stored(ids[0]).Lock)
			})
		})
	}
}

// lagBehindHolds gives the map a new revision of the holds on sources every second, and only then logs the one before.
func (r *rig) lagBehindHolds(holds ...*api.Hold) (stop func()) {
	raise := func() uint64 {
		next := r.siteMap.Load().CloneVT()
		next.HoldsRevision++
		r.siteMap.Store(next)
		return next.HoldsRevision
	}
	raise()
	ctx, cancel := context.WithCancel(r.Context())
	var changing sync.WaitGroup
	changing.Go(func() {
		for pace.Sleep(ctx, time.Second); ctx.Err() == nil; pace.Sleep(ctx, time.Second) {
			earlier := raise() - 1
			for _, at := range []vault.Site{east, west} {
				_, err := r.at(at).propose(r.Context(), catalog.ToSetSourceHolds(earlier, holds, false))
				assert.NoError(r, err)
			}
		}
	})
	return func() {
		cancel()
		changing.Wait()
	}
}

func TestR20_AnErasureDoesNotWaitForHoldsThatChangeAfterIt(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		defer r.lagBehindHolds(&api.Hold{Name: "court", Sources: "server"})()
		protection, err := r.at(east).Protection(r.Context())
		require.NoError(r, err)
		require.Nil(r, protection(r.stored(id)))
		require.Zero(r, r.erase(east, id))
	})
}

func TestR20_AnErasureWaitsForAHoldThatTheMapHadBeforeIt(t *testing.T) {
	simulate(t, func(r *rig) {
		id := r.backup(east, laptop())
		defer r.lagBehindHolds(&api.Hold{Name: "court", Sources: "laptop"})()
		require.Equal(r, vault.Locked, r.erase(east, id))
	})
}
