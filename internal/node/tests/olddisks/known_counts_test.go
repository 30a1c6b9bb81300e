package olddisks_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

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
