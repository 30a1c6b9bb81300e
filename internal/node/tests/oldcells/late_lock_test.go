//go:build unix

package oldcells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR17_APeriodsFirstBackupIsLockedThoughALaterOneWasConfirmedSooner(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin := t.Context(), s.Client("")
		tiers := []*client.PolicyTier{{Keep: 7, LockYears: 7}, {}, {}, {}}
		_, err := admin.SetPolicy(ctx, nil, "records", &client.PolicyRules{Sources: []string{"db"}, Zone: "UTC", Within: int64(48 * time.Hour), Tiers: tiers})
		require.NoError(t, err)
		time.Sleep(time.Minute)

		heard, first := make(chan struct{}), make(chan client.BackupID, 1)
		s.Steer(func(h *nodetest.HeldCall) error {
			err := h.Send()
			if sent, ok := h.Request.(*catalog.Command); ok && h.FromSite(0) && sent.GetBatch().GetCommands()[0].GetDecide() != nil {
				<-heard // the twin's decision comes late
			}
			return err
		})
		go func() { first <- s.Save("east", "db") }()
		s.Await("the twin has decided", func() bool { return len(s.ListedAt(1)) > 0 })
		s.Save("west", "db")
		time.Sleep(time.Second)
		close(heard)
		id := <-first
		time.Sleep(10 * time.Minute)
		found, err := admin.Describe(ctx, id)
		require.NoError(t, err)
		require.False(t, found.LockedUntil.IsZero(), "ten minutes on, the day's first backup has no lock")
		_, err = admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
	})
}
