package oldcells_test

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_ACellBehindItsMarksServesNothingUntilItsTwinIsBack(t *testing.T) {
	nodetest.WithErasure(t, func(t *testing.T, e *nodetest.ErasedSince) {
		e.PutBack(e.Site(0))
		e.StartAndSettle(e.Site(0))
		for range 2 { // its log grows meanwhile, and that must not count
			require.ErrorIs(t, e.ReadAt("east", e.Erased), client.Unavailable)
			require.ErrorIs(t, e.ReadAt("east", e.Kept), client.Unavailable)
			e.Restart(e.Site(0), func() {})
		}
		status, err := e.Client("east").Status(t.Context())
		require.NoError(t, err)
		require.Contains(t, strings.Join(status.Problems, "\n"), "on old disks")
		e.Start(e.Site(1))
		e.IsCurrent()
	})
}

func TestR16_TheOperatorsWordOpensAnOldCellAndIsAudited(t *testing.T) {
	nodetest.WithErasure(t, func(t *testing.T, e *nodetest.ErasedSince) {
		e.PutBack(e.Site(0))
		e.StartAndSettle(e.Site(0))
		_, err := e.Client("").AcceptOld(t.Context(), "east", "")
		require.ErrorIs(t, err, client.Invalid)
		forgotten, err := e.Client("").AcceptOld(t.Context(), "east", "west has burnt down")
		require.NoError(t, err)
		require.EqualValues(t, 1, forgotten)
		e.RestoresVictim("east", e.Kept)
		e.Restart(e.Site(0), func() {})
		e.RestoresVictim("east", e.Kept)

		e.Start(e.Site(1))
		e.IsCurrent()
		time.Sleep(nodetest.SettleTime) // the leader copies the trail in the background
		require.True(t, slices.ContainsFunc(nodetest.Collect(t, e.Client("west").Audit(t.Context())), func(entry *client.AuditEvent) bool {
			return entry.Action == "accept-old" && strings.Contains(entry.Detail, "west has burnt down")
		}))
	})
}

func TestR16_TwoOldSitesDoNotVouchForEachOther(t *testing.T) {
	nodetest.WithErasure(t, func(t *testing.T, e *nodetest.ErasedSince) {
		e.PutBack(e.Machines)
		e.StartAndSettle(e.Machines)
		require.ErrorIs(t, e.ReadAt("", e.Erased), client.Unavailable)
		_, err := e.Client("").AcceptOld(t.Context(), "west", "both were restored from tape")
		require.NoError(t, err)
		require.NoError(t, e.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		e.RestoresVictim("east", e.Kept)
	})
}

func TestR16_ASiteThatLostOnlyPowerOrItsMarksRestoresAlone(t *testing.T) {
	nodetest.WithErasure(t, func(t *testing.T, e *nodetest.ErasedSince) {
		e.PutBack(e.Site(0)[2:3]) // one old disk catches up from its cell
		e.StartAndSettle(e.Site(0))
		e.RestoresVictim("east", e.Kept)
		e.Restart(e.Site(0), func() {
			for _, m := range e.Site(0) {
				require.NoError(t, m.Disk.RemoveAll(nodetest.StateDir))
			}
		})
		e.RestoresVictim("east", e.Kept)
		require.ErrorIs(t, e.ReadAt("east", e.Erased), client.NotFound)
		forgotten, err := e.Client("").AcceptOld(t.Context(), "east", "in case")
		require.NoError(t, err)
		require.Zero(t, forgotten)
	})
}

// The marks have gone back too, as in images of whole machines, and west has no leader.
func TestR16_TheClientAsksTheOtherSiteAboutAnAnswerGivenAlone(t *testing.T) {
	nodetest.WithErasure(t, func(t *testing.T, e *nodetest.ErasedSince) {
		east, west := e.Site(0), e.Site(1)[:3]
		for _, m := range east {
			m.Disk = e.Images[m]
		}
		running := slices.Concat(east, west)
		e.Prepare(running)
		nodetest.Split(east, west)
		e.Run(running)
		time.Sleep(nodetest.SettleTime)
		require.ErrorIs(t, e.ReadAt("east", e.Erased), client.NotFound)
		e.RestoresVictim("east", e.Kept)
		listed := nodetest.Collect(t, e.Client("east").List(t.Context(), ""))
		require.Len(t, listed, 1)
		require.Equal(t, e.Kept, listed[0].ID)
	})
}

func TestAWaveOfErasuresSharesTheMarksSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const erasures = 200
		var syncs atomic.Int64
		c := nodetest.NewClusterOf(t, nodetest.Shape{Mount: func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.HasPrefix(op.Path, nodetest.StateDir) {
					syncs.Add(1)
				}
				return nil
			}))
		}})
		defer c.Close()
		time.Sleep(nodetest.SettleTime)
		admin, ids := c.Client(""), make([]client.BackupID, erasures)
		atOnce := func(do func(i int) error) {
			var all errgroup.Group
			for i := range ids {
				all.Go(func() error { return do(i) })
			}
			require.NoError(t, all.Wait())
		}
		atOnce(func(i int) error {
			saved, err := admin.Backup(t.Context(), nodetest.Noise(1, 100), client.BackupOptions{Source: strconv.Itoa(i)})
			if err == nil {
				ids[i] = saved.ID
			}
			return err
		})
		syncs.Store(0)
		atOnce(func(i int) error {
			_, err := admin.Erase(t.Context(), ids[i])
			return err
		})
		each := int(syncs.Load()) / len(c.Machines)
		t.Log("syncs of each node's mark:", each)
		require.Positive(t, each)
		require.Less(t, each, erasures/10)
	})
}

func TestR16_AWordThatOnlySomeCellsTookIsNotCalledUnavailable(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
		erased, east := s.Save("east", "records"), s.Site(0)
		rollBack := s.Snapshot(east)
		s.Healthy()
		_, err := s.Client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		s.Halt(s.Site(1))
		rollBack()
		s.BootAndSettle(slices.DeleteFunc(slices.Clone(east), func(m *nodetest.Machine) bool { return m.Config.Self().CellID() != erased.Cell() }))
		_, err = s.Client("").AcceptOld(t.Context(), "east", "west is gone")
		require.ErrorIs(t, err, client.Unknown)
		require.ErrorContains(t, err, "have taken the word")
	})
}
