package olddisks_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// Both sites go back to images of whole machines, which no mark can show, and erase a backup whose lock they have forgotten.
func TestR13_ALockedBackupSurvivesAnErasureInAnotherHistory(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, west, admin, id := t.Context(), s.Site(0), s.Site(1), s.Client(""), s.Save("east", "records")
		before := nodetest.Images(s.Cluster, s.Machines)
		s.Healthy()
		_, err := admin.Lock(ctx, id, client.Span{Years: 7})
		require.NoError(t, err)
		locked := nodetest.Images(s.Cluster, east)
		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()
		require.ErrorIs(t, admin.Reinstate(ctx, id, "nothing is wrong"), client.NotFound)
		_, err = admin.Erase(ctx, id)
		require.NoError(t, err)

		s.PutBack(east, locked)
		s.Boot(east)
		time.Sleep(time.Minute)
		require.ErrorContains(t, admin.WaitHealthy(ctx, time.Second), id.String())
		require.ErrorIs(t, s.ReadAt("east", id), client.NotFound)
		_, err = admin.Receipt(ctx, id)
		require.ErrorIs(t, err, client.Unavailable)

		open, err := admin.OpenCase(ctx, "DSR", []string{"data"}, []string{"*"}, time.Time{})
		require.NoError(t, err)
		require.ErrorIs(t, admin.CloseCase(ctx, open), client.Failed, "the backup may come back")

		require.NoError(t, s.Client("west").Reinstate(ctx, id, "images"))
		s.Healthy()
		_, err = admin.Erase(ctx, id)
		require.ErrorIs(t, err, client.Locked)
		require.True(t, slices.ContainsFunc(nodetest.Collect(t, admin.Audit(ctx)), func(e *client.AuditEvent) bool {
			return e.Action == "reinstate" && e.By == "tester" && strings.Contains(e.Detail, "images")
		}))
		s.Halt(s.Machines)
		for name, alone := range map[string][]*nodetest.Machine{"east": east, "west": west} {
			s.Boot(alone)
			time.Sleep(nodetest.SettleTime)
			require.NoError(t, s.ReadAt(name, id), name)
			s.Halt(alone)
		}
	})
}

// The backup shares its pack with one that stays, so cleanup at west takes only some of the slots.
func TestR13_AReinstatedBackupGetsBackWhatCleanupHasTaken(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, east, admin := t.Context(), s.Site(0), s.Client("")
		save := func(files int) client.BackupID {
			saved, err := admin.Backup(ctx, client.FromFS(nodetest.Archive{Files: files, FileBytes: 9 << 10}), client.BackupOptions{Source: "ward"})
			require.NoError(t, err)
			return saved.ID
		}
		id, _ := save(4), save(2)
		before := s.CopyDisks(s.Machines)
		_, err := admin.Lock(ctx, id, client.Span{Years: 7})
		require.NoError(t, err)
		locked := s.CopyDisks(east)
		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()
		_, err = admin.Erase(ctx, id)
		require.NoError(t, err)
		_, err = admin.GC(ctx)
		require.NoError(t, err)

		s.PutBack(east, locked)
		s.BootAndSettle(east)
		require.NoError(t, admin.Reinstate(ctx, id, "images"))
		s.Halt(east)
		require.NoError(t, s.ReadAt("west", id))
	})
}
