//go:build unix

package once_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF380_ABackupThatIsParkedOutOfReachIsNotSaidNotToExist(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		ctx, erased := t.Context(), a.mustSave("west", "6", segment(2), once).ID
		_, err := a.Client("").Erase(ctx, erased)
		require.NoError(t, err)
		a.Healthy()
		nodetest.Split(a.Site(0), a.Site(1))
		time.Sleep(nodetest.SettleTime)
		parked, err := a.save("west", "7", segment(1), client.BackupOptions{Park: true})
		require.ErrorIs(t, err, client.OneSite)
		restore := func(id client.BackupID) error {
			_, err := a.Client("").Restore(ctx, id, t.TempDir(), client.RestoreOptions{})
			return err
		}
		mistyped := parked.ID
		mistyped[len(mistyped)-1]++
		require.ErrorIs(t, restore(mistyped), client.NotFound, "its home answers")

		a.Halt(a.Site(1))
		require.ErrorIs(t, restore(parked.ID), client.Unavailable)
		_, err = a.Client("").Hold(ctx, parked.ID, "case", "an order")
		require.ErrorIs(t, err, client.Unavailable)
		_, err = a.Client("").Resolve(ctx, parked.ID.String()[:12], "")
		require.ErrorIs(t, err, client.Unavailable)
		require.ErrorIs(t, restore(erased), client.NotFound, "this site knows of its end")
	})
}

func TestF381_ARepeatThatHasExtendedTheKeepDoesNotExit5(t *testing.T) {
	withArchive(t, func(t *testing.T, a archive) {
		a.mustSave("east", "7", segment(1), keptFor(time.Hour))
		before := a.ListedAt(0)[0].KeepUntil
		var decisions atomic.Int64
		a.Steer(func(h *nodetest.HeldCall) error {
			if nodetest.AsksForADecision(h) && decisions.Add(1) > 1 { // the keep gets through, and the lock does not
				return vault.Errorf(vault.Unavailable, "the link has failed")
			}
			return h.Send()
		})
		longer := keptFor(48 * time.Hour)
		longer.Lock = client.Span{Duration: 24 * time.Hour}
		_, err := a.save("east", "7", segment(1), longer)
		require.Equal(t, client.Unknown, client.KindOf(err), "%v", err)
		a.Steer(nil)
		a.Healthy()
		require.True(t, a.ListedAt(0)[0].KeepUntil.After(before))
		require.True(t, a.mustSave("east", "7", segment(1), longer).AlreadySaved)
		require.NotZero(t, a.ListedAt(0)[0].LockedUntil)
	})
}
