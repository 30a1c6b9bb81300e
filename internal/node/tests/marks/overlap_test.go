package marks_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func requireLockListed(s *nodetest.Steered, id client.BackupID) {
	listing, err := s.Client("east").Describe(s.T.Context(), id)
	require.NoError(s.T, err)
	require.NotZero(s.T, listing.LockedUntil)
}

func TestR16_NodesThatAllMissedALockDoNotServeWithoutIt(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		east, id := s.Site(0), s.Save("east", "records")
		old := s.CopyDisks(east)
		for i := range 5 {
			s.Halt(east[i : i+1])
			time.Sleep(nodetest.SettleTime) // another node takes its vote
		}
		require.NoError(t, protections["lock"](s, id))
		s.Halt(s.Machines[5:])
		s.SwapData(east[:5], old)
		s.BootAndSettle(east[:5])
		_, err := s.Client("east").Describe(t.Context(), id)
		require.ErrorIs(t, err, client.Unavailable)
		s.RequireProblem("east", "too few of its nodes have shown a high-water mark")

		s.Boot(s.Machines[5:])
		s.Healthy()
		requireLockListed(s, id)
	})
}

func TestR16_AMissingMarkIsNoWitnessWhileANodeIsSilent(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, id := s.Site(0), s.Save("east", "records")
		old := s.CopyDisks(east)
		require.NoError(t, protections["lock"](s, id))
		s.Halt(s.Machines)
		s.SwapData(east, old)
		s.LoseStateFolders(east[:6])
		s.BootAndSettle(east[:6])
		_, err := s.Client("east").Describe(t.Context(), id)
		require.ErrorIs(t, err, client.Unavailable)

		_, err = s.Client("").AcceptOld(t.Context(), "east", "two hosts have burnt")
		require.NoError(t, err)
		time.Sleep(nodetest.SettleTime)
		require.NoError(t, s.ReadAt("east", id))
		require.Equal(t, 1, s.Recorded("east", "accept-old"))
	})
}

func TestR16_ALoneSiteNeedsNoWordIfItsMarksSufficeOrAllHaveAnswered(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, id := s.Site(0), s.Save("east", "records")
		require.NoError(t, protections["lock"](s, id))
		time.Sleep(nodetest.SettleTime)
		s.Halt(s.Machines)
		s.LoseStateFolders(east[:1])
		s.BootAndSettle(east[:6])
		requireLockListed(s, id)

		s.Halt(east[:6])
		s.LoseStateFolders(east)
		s.BootAndSettle(east)
		requireLockListed(s, id)
		require.NoError(t, s.ReadAt("east", id))
	})
}

func TestNodesThatHaveNeverRunAreNotNeededForMarks(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		down := s.Site(0)[:2]
		s.Reshape(s.WithNodes(new(client.Reshaping), 0, 0, 8))
		s.Halt(down)
		time.Sleep(nodetest.SettleTime)
		for _, site := range nodetest.SiteNames {
			require.NoError(t, protections["lock"](s, s.Save(site, "at-"+site)))
		}
		status, err := s.Client("").Status(t.Context())
		require.NoError(t, err)
		require.True(t, status.Writable)
	})
}

// West has lost its machines. That all of them answer says nothing of what east's silent nodes have marked.
func TestR16_ABlankTwinDoesNotVouchForNodesThatMissedALock(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		east, west, id := s.Site(0), s.Site(1), s.Save("east", "records")
		old := s.CopyDisks(east)
		for i := range 5 {
			s.Halt(east[i : i+1])
			time.Sleep(nodetest.SettleTime) // another node takes its vote
		}
		require.NoError(t, protections["lock"](s, id))
		s.Halt(s.Machines[5:])
		s.SwapData(east[:5], old)
		s.SwapData(west, nil)
		s.LoseStateFolders(west)
		s.Boot(west)
		s.BootAndSettle(east[:5])
		_, err := s.Client("").Describe(t.Context(), id)
		require.ErrorIs(t, err, client.Unavailable)

		s.Boot(east[5:])
		s.Healthy()
		requireLockListed(s, id)
	})
}

// The disks are copied while an operator's word stands, so their logs never learn of its end.
func TestR16_AnAcceptOldOfAnEarlierLifeDoesNotStandInForSilentNodes(t *testing.T) {
	t.Parallel()
	nodetest.WithSteeredMap(t, 1, nodetest.CellsOfTwelve, func(t *testing.T, s *nodetest.Steered) {
		east, id := s.Site(0), s.Save("east", "records")
		s.Halt(s.Machines)
		s.BootAndSettle(east)
		_, err := s.Client("").AcceptOld(t.Context(), "east", "west is away")
		require.NoError(t, err)
		s.Halt(east)
		var old []*disktest.Disk
		for _, m := range east {
			old = append(old, m.Disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		s.Boot(east)
		for i := range 5 {
			time.Sleep(nodetest.SettleTime) // another node takes the vote of the last
			s.Halt(east[i : i+1])
		}
		s.BootAndSettle(s.Site(1))
		require.NoError(t, protections["lock"](s, id))
		s.Halt(s.Machines[5:])
		s.SwapData(east[:5], old)
		s.BootAndSettle(east[:5])
		_, err = s.Client("east").Describe(t.Context(), id)
		require.ErrorIs(t, err, client.Unavailable)

		_, err = s.Client("").AcceptOld(t.Context(), "east", "seven hosts have burnt")
		require.NoError(t, err)
		time.Sleep(nodetest.SettleTime)
		_, err = s.Client("east").Describe(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, 2, s.Recorded("east", "accept-old"))
		require.Zero(t, s.Recorded("east", "forced-start"))
	})
}
