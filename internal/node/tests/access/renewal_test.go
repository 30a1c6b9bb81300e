package access_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestARenewalLeavesAConfigThatWasEnrolledAgainMeanwhile(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, path := t.Context(), filepath.Join(t.TempDir(), "client.json")
		options := client.Options{Cache: client.NoCache{}, Network: &s.Network}
		aging, err := s.Secrets.Client(vault.Identity{
			Name: "old", Serial: pki.NewSerial(), Roles: vault.RoleAuditor, Expires: s.Secrets.Map.Credentials.Date + int64(year/time.Second)/12,
		})
		require.NoError(t, err)
		require.NoError(t, aging.Save(path))
		running, err := client.Open(path, options)
		require.NoError(t, err)
		s.Clients = append(s.Clients, running)
		for range 2 { // the second finds the first's certificate in the file
			renewed, err := running.RenewIfDue(ctx, path)
			require.NoError(t, err)
			require.True(t, renewed)
		}

		tokens, err := s.Client("").Invite(ctx, []client.Grant{{Name: "new", Roles: client.RoleSource}}, time.Hour)
		require.NoError(t, err)
		_, err = client.Enrol(ctx, tokens[0], path, options)
		require.NoError(t, err)
		enrolled, err := os.ReadFile(path)
		require.NoError(t, err)

		renewed, err := running.RenewIfDue(ctx, path)
		require.NoError(t, err)
		require.False(t, renewed)
		kept, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, enrolled, kept)
	})
}
