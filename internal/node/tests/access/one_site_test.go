//go:build unix

package access_test

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/enrol"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestRevokingARecoveryCredentialFailsWhileItsSiteIsAway(t *testing.T) {
	for name, copied := range map[string]bool{"known at the other": true, "issued while cut off": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx := t.Context()
				issue := func(at string, life time.Duration) {
					_, err := s.Client(at).Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: life}})
					require.NoError(t, err)
					time.Sleep(5 * time.Second)
				}
				if copied {
					issue("east", time.Hour)
				} else {
					issue("east", time.Second) // a drill's
					nodetest.Split(s.Site(0), s.Site(1))
				}
				issue("west", time.Hour)
				s.Halt(s.Site(1))
				_, err := s.Client("").RevokeRecovery(ctx, "web")
				require.ErrorIs(t, err, client.Unknown)
				require.ErrorContains(t, err, "west")

				listed, err := s.Client("east").Credentials(ctx, "web")
				require.NoError(t, err)
				require.Equal(t, "revoked", listed[0].State, "east's own")
				_, err = s.Client("").RevokeRecovery(ctx, listed[0].Serial)
				require.NoError(t, err, "a serial needs only its own site")

				s.Boot(s.Site(1))
				nodetest.Join(s.Site(0), s.Site(1))
				s.Healthy()
				revoked, err := s.Client("").RevokeRecovery(ctx, "web")
				require.NoError(t, err)
				require.Len(t, revoked, 2)
			})
		})
	}
}

func TestAnEnrolmentThatIsUnavailableHasNotSpentItsToken(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		ctx, path := t.Context(), filepath.Join(t.TempDir(), "client.json")
		tokens, err := s.Client("").Invite(ctx, []client.Grant{{Name: "laptop", Roles: client.RoleSource}}, time.Hour)
		require.NoError(t, err)
		enrolAt := func(path string) error {
			_, err := client.Enrol(ctx, tokens[0], path, client.Options{Network: &s.Network})
			return err
		}
		requireRecord := func(state string, entries int) {
			listed, err := s.Client("east").Credentials(ctx, "laptop")
			require.NoError(t, err)
			require.Equal(t, state, listed[0].State)
			require.Equal(t, entries, s.Recorded("east", "enrol"))
		}
		s.Halt(s.Site(1))
		require.ErrorIs(t, enrolAt(path+".other"), client.Unavailable)
		requireRecord("invited", 0)
		s.Boot(s.Site(1))
		s.Healthy()

		// The second site fails once the first has logged the key.
		s.Steer(func(h *nodetest.HeldCall) error {
			if command, ok := h.Request.(*enrol.Command); ok && !command.Spends {
				return vault.Unavailable
			}
			return h.Send()
		})
		require.ErrorIs(t, enrolAt(path), client.Unknown)
		requireRecord("enrolled", 1)
		s.Steer(nil)
		require.NoError(t, enrolAt(path))
		requireRecord("enrolled", 1)
	})
}

func TestARecoveryRevocationThatMayHaveActedIsNeverUnavailable(t *testing.T) {
	for _, issuer := range slices.Repeat([]int{0, 1}, 4) { // it matters which is asked first, and the client draws that
		nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
			ctx, admin := t.Context(), s.Client("")
			s.Halt(s.Site(1 - issuer))
			_, err := s.Client(nodetest.SiteNames[issuer]).Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource, Recovery: time.Hour}})
			require.NoError(t, err)
			answer := make(chan error, 1)
			go func() { _, err := admin.RevokeRecovery(ctx, "web"); answer <- err }()
			lister := s.Client(nodetest.SiteNames[issuer])
			s.Await("the revocation is logged", func() bool {
				listed, err := lister.Credentials(ctx, "web")
				return err == nil && listed[0].State == "revoked"
			})
			s.Halt(s.Site(issuer))
			require.ErrorIs(t, <-answer, client.Unknown)
		})
	}
}
