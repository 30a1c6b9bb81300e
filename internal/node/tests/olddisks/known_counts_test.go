package olddisks_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// abandonMore has both sites go back to images of whole machines. It returns east's disks of the history that was
// abandoned, which has more backups and erasures, and no lock, hold or case.
func abandonMore(s *nodetest.Steered) []*disktest.Disk {
	before := s.CopyDisks(s.Machines)
	for range 3 {
		s.Save("east", "records")
		_, err := s.Client("").Erase(s.T.Context(), s.Save("east", "other"))
		require.NoError(s.T, err)
	}
	later := s.CopyDisks(s.Site(0))
	s.PutBack(s.Machines, before)
	s.Boot(s.Machines)
	s.Healthy()
	return later
}

func TestKnownBug_D71_AbandonedDataDisksOutcountAnErasure(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, erased := s.Site(0), s.Save("east", "erased")
		later := &nodetest.ErasedSince{Cluster: s.Cluster, Images: map[*nodetest.Machine]*disktest.Disk{}}
		for i, disk := range abandonMore(s) {
			later.Images[east[i]] = disk
		}
		_, err := s.Client("").Erase(t.Context(), erased)
		require.NoError(t, err)
		s.Halt(s.Machines)
		later.PutBack(east)
		s.BootAndSettle(east)
		knowntest.Expect(t, s.ReadAt("east", erased) != nil, "a site whose marks stand restores no erased backup")
	})
}

func TestKnownBug_A38_ATokenEnrolsAgainOnOldMachines(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		tokens, err := s.Client("").Invite(t.Context(), []client.Grant{{Name: "laptop", Roles: client.RoleSource}}, time.Hour)
		require.NoError(t, err)
		enrol := func() error {
			_, err := client.Enrol(t.Context(), tokens[0], filepath.Join(t.TempDir(), "client.json"), client.Options{Network: &s.Network})
			return err
		}
		before := s.CopyDisks(s.Machines)
		require.NoError(t, enrol())
		s.PutBack(s.Machines, before)
		s.Boot(s.Machines)
		s.Healthy()
		knowntest.Expect(t, enrol() != nil, "a token enrols once")
	})
}
