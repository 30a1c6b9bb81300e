package marks_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_ATokenStaysSpentOnOldDataFolders(t *testing.T) {
	for name, forgetsBackup := range map[string]bool{"unnoticed": false, "accepted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, dir := t.Context(), t.TempDir()
				grants := []client.Grant{{Name: "spent", Roles: client.RoleSource}, {Name: "unspent", Roles: client.RoleSource}}
				tokens, err := s.Client("").Invite(ctx, grants, time.Hour)
				require.NoError(t, err)
				enrol := func(token, machine string) error {
					_, err := client.Enrol(ctx, token, filepath.Join(dir, machine), client.Options{Network: &s.Network})
					return err
				}
				forgetting(s, func() error {
					defer time.Sleep(nodetest.SettleTime) // the nodes write their copies in the background
					if forgetsBackup {
						s.Save("east", "records")
					}
					return enrol(tokens[0], "first")
				})(s.Machines)
				if forgetsBackup {
					s.LoseStateFolders(s.Site(0)) // one site's are enough
					s.BootAndSettle(s.Machines)
					_, err = s.Client("").AcceptOld(ctx, "west", "both were restored from tape")
					require.NoError(t, err)
				} else {
					s.Boot(s.Machines)
				}
				s.Healthy()
				require.ErrorIs(t, enrol(tokens[0], "second"), client.Denied)
				require.NoError(t, enrol(tokens[1], "third"))
				time.Sleep(nodetest.SettleTime)
				listed, err := s.Client("west").Credentials(ctx, "spent")
				require.NoError(t, err)
				require.Equal(t, "enrolled", listed[0].State)
			})
		})
	}
}

func TestR16_ATokenThatIsSpentOnFullStateDisksIsReportedAndKept(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, dir := t.Context(), t.TempDir()
		tokens, err := s.Client("").Invite(ctx, []client.Grant{{Name: "spent", Roles: client.RoleSource}}, time.Hour)
		require.NoError(t, err)
		enrol := func(machine string) error {
			_, err := client.Enrol(ctx, tokens[0], filepath.Join(dir, machine), client.Options{Network: &s.Network})
			return err
		}
		forgetting(s, func() error {
			time.Sleep(nodetest.SettleTime)
			s.Ail(&nodetest.Ailment{Full: nodetest.StateDir})
			require.NoError(t, enrol("first"))
			time.Sleep(nodetest.SettleTime)
			status, err := s.Client("").Status(ctx)
			require.NoError(t, err)
			assert.Contains(t, strings.Join(status.Problems, "\n"), "Its state folder takes no new files")
			s.Ail(nil)
			s.Healthy()
			time.Sleep(nodetest.SettleTime) // the nodes write their copies in the background
			return nil
		})(s.Machines)
		s.Boot(s.Machines)
		s.Healthy()
		require.ErrorIs(t, enrol("second"), client.Denied)
	})
}
