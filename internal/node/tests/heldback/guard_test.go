//go:build unix

package heldback_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// partHistories makes one change, puts both sites back to images from before it, and makes another.
// West then gets the disks of the first history again.
func partHistories(s *nodetest.Steered, first, second func()) {
	before := nodetest.Images(s.Cluster, s.Machines)
	s.Healthy()
	first()
	own := s.CopyDisks(s.Site(west))
	s.PutBack(s.Machines, before)
	s.Boot(s.Machines)
	s.Healthy()
	second()
	s.PutBack(s.Site(west), own)
	s.BootAndSettle(s.Site(west))
}

func succeeds[T any](t *testing.T) func(T, error) {
	return func(_ T, err error) { require.NoError(t, err) }
}

// awaitHeldBack returns the status once its only problem is that a backup is held back.
func awaitHeldBack(s *nodetest.Steered, id client.BackupID) (status *client.Status) {
	admin := s.Client("")
	s.Await("only a backup that is held back is amiss", func() bool {
		time.Sleep(time.Second)
		var err error
		status, err = admin.Status(s.T.Context())
		return err == nil && len(status.Problems) == 1 && strings.Contains(status.Problems[0], id.String())
	})
	return status
}

func TestR13_AHeldBackupSurvivesAnErasureInAnotherHistory(t *testing.T) {
	t.Parallel()
	for _, scope := range []string{"backup", "source"} {
		t.Run(scope, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, admin, id := t.Context(), s.Client(""), s.Save("east", "records")
				partHistories(s, func() {
					if scope == "backup" {
						succeeds[*client.Listing](t)(admin.Hold(ctx, id, "court", "order"))
					} else {
						succeeds[[]client.Hold](t)(admin.HoldSources(ctx, "rec*", "court", "order"))
					}
				}, func() { succeeds[*client.Receipt](t)(admin.Erase(ctx, id)) })

				awaitHeldBack(s, id)
				require.NoError(t, admin.Reinstate(ctx, id, "images"))
				s.Healthy()
				require.NoError(t, s.ReadAt("east", id))
				_, err := admin.Erase(ctx, id)
				require.ErrorIs(t, err, client.Locked)
			})
		})
	}
}

// The old disks have two holds that were since released, and lack one that was placed after the erasure.
func TestR13_HoldsDoNotHoldALawfulErasureBack(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, admin, id := t.Context(), s.Client(""), s.Save("east", "records")
		s.Save("east", "records")
		listing, holds := succeeds[*client.Listing](t), succeeds[[]client.Hold](t)
		listing(admin.Hold(ctx, id, "court", "order"))
		holds(admin.HoldSources(ctx, "records", "court", "order"))
		old := s.CopyDisks(s.Site(west))
		listing(admin.Release(ctx, id, "court", "ended"))
		holds(admin.ReleaseSources(ctx, "records", "court", "ended"))
		succeeds[*client.Receipt](t)(admin.Erase(ctx, id))
		holds(admin.HoldSources(ctx, "records", "court", "another order"))

		s.PutBack(s.Site(west), old)
		s.BootAndSettle(s.Site(west))
		s.Healthy()
		require.ErrorIs(t, admin.Reinstate(ctx, id, "images"), client.NotFound)
	})
}

// lockedAndErased returns a backup that west holds back, and whose chunks east's cleanup has taken.
func lockedAndErased(s *nodetest.Steered) client.BackupID {
	ctx, admin, id := s.T.Context(), s.Client(""), s.SaveVictim("records").ID
	partHistories(s, func() {
		succeeds[*client.Listing](s.T)(admin.Lock(ctx, id, client.Span{Years: 7}))
	}, func() {
		succeeds[*client.Receipt](s.T)(admin.Erase(ctx, id))
		_, err := admin.GC(ctx)
		require.NoError(s.T, err)
	})
	return id
}

func TestR13_AHeldBackBackupOutlastsTheSwapOfEveryDisk(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id := lockedAndErased(s)
		for _, m := range s.Site(west) {
			s.PutBack([]*nodetest.Machine{m}, []*disktest.Disk{disktest.New()})
			s.BootAndSettle([]*nodetest.Machine{m})
			awaitHeldBack(s, id)
		}
		require.NoError(t, s.Client("").Reinstate(t.Context(), id, "images"))
		s.Healthy()
		s.RestoresVictim("east", id)
		s.RestoresVictim("west", id)
	})
}

func TestR13_StatusSaysThatAHeldBackBackupIsAtRisk(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		advice := awaitHeldBack(s, lockedAndErased(s)).Advice
		require.True(t, advice.AtRisk)
		require.Contains(t, advice.Risk, "only copy")
		require.Contains(t, advice.Works, "only once it is reinstated")
		require.Len(t, advice.Steps, 1)
		require.Contains(t, advice.Steps[0], "lockvault reinstate")

		// Five nodes have at least three of the key's six shards.
		struck := s.Site(west)[:5]
		s.Halt(struck)
		for _, m := range struck {
			require.NoError(t, m.Disk.RemoveAll("/data/keys"))
		}
		s.BootAndSettle(struck)
		s.Await("the key is called lost", func() bool {
			time.Sleep(time.Second)
			status, err := s.Client("").Status(t.Context())
			return err == nil && status.Sites[west].LostKeys == 1
		})
	})
}
