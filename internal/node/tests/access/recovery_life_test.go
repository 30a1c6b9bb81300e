//go:build unix

package access_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// recovererOf returns what restores a backup with a new recovery credential from east.
func recovererOf(t *testing.T, s *nodetest.Steered, source string, id client.BackupID, life time.Duration) (read func() error) {
	issued, err := s.Client("east").Issue(t.Context(), []client.Grant{{Name: source, Roles: client.RoleSource, Recovery: life}})
	require.NoError(t, err)
	return func() error {
		cfg := *issued[0]
		cfg.Map = s.Secrets.Map
		holder, err := client.New(&cfg, client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer holder.Close()
		return holder.WriteTar(t.Context(), io.Discard, id, client.ReadOptions{}, nil)
	}
}

func TestR16_ARecoveryCredentialLastsAsLongAsItsSitesLife(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		east, id := s.Site(0), s.Save("east", "web")
		s.Halt(s.Site(1))
		s.Halt(east)
		s.BootAndSettle(east)
		read := recovererOf(t, s, "web", id, time.Hour)
		for i := range east {
			s.Halt(east[i : i+1])
			s.BootAndSettle(east[i : i+1])
			require.NoError(t, read(), "nodes restart one by one, and leaders change")
		}
		s.Boot(s.Site(1))
		s.Healthy()
		require.NoError(t, read(), "the other site has begun a new life")

		s.Halt(east)
		s.Boot(east)
		s.Healthy()
		require.ErrorContains(t, read(), "east has restarted since it was issued")
		require.NoError(t, recovererOf(t, s, "web", id, time.Hour)(), "a new one works")
		time.Sleep(nodetest.SettleTime)
		for _, at := range nodetest.SiteNames {
			listed, err := s.Client(at).Credentials(t.Context(), "web")
			require.NoError(t, err)
			require.ElementsMatch(t, []string{"expired", "enrolled"}, []string{listed[0].State, listed[1].State}, at)
		}
	})
}

func TestR16_ASiteThatIsReplacedEndsItsRecoveryCredentials(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		read := recovererOf(t, s, "web", s.Save("east", "web"), time.Hour)
		time.Sleep(time.Minute)
		require.NoError(t, read())
		s.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		require.ErrorIs(t, read(), client.Denied)
	})
}
