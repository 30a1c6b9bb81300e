//go:build unix

package access_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR16_ATokenEnrolsOnceWhicheverSitesGoBack(t *testing.T) {
	for name, sites := range map[string][]int{"east": {0}, "west": {1}, "both": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				ctx, dir := t.Context(), t.TempDir()
				grants := []client.Grant{{Name: "spent", Roles: client.RoleSource}, {Name: "open", Roles: client.RoleSource}}
				tokens, err := s.Client("").Invite(ctx, grants, time.Hour)
				require.NoError(t, err)
				enrol := func(token, machine string) error {
					_, err := client.Enrol(ctx, token, filepath.Join(dir, machine), client.Options{Network: &s.Network})
					return err
				}
				var machines []*nodetest.Machine
				for _, at := range sites {
					machines = append(machines, s.Site(at)...)
				}
				time.Sleep(nodetest.SettleTime)
				images := liveImages(machines) // with their state folders
				require.NoError(t, enrol(tokens[0], "first"))
				s.PutBack(machines, images)
				s.Boot(machines)
				s.Healthy()

				require.ErrorIs(t, enrol(tokens[0], "second"), client.Denied)
				want := "invited"
				if len(sites) == 2 {
					want = "expired"
				}
				for _, at := range nodetest.SiteNames {
					listed, err := s.Client(at).Credentials(ctx, "open")
					require.NoError(t, err)
					require.Equal(t, want, listed[0].State, at)
				}
				if err := enrol(tokens[1], "third"); len(sites) == 2 {
					require.ErrorIs(t, err, client.Denied)
					require.ErrorContains(t, err, "has restarted: ask for a new one")
				} else {
					require.NoError(t, err, "one site remembers that it is unspent")
				}
			})
		})
	}
}

func TestNoWrongClockMakesATokenLastLonger(t *testing.T) {
	const life = 10 * time.Second
	for name, skews := range map[string][2]time.Duration{"slow at enrolment": {0, -time.Hour}, "fast at issue": {8760 * time.Hour, 0}} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
				s.Skew(s.Machines, skews[0])
				grants := []client.Grant{{Name: "early", Roles: client.RoleSource}, {Name: "late", Roles: client.RoleSource}}
				tokens, err := s.Client("").Invite(t.Context(), grants, life)
				require.NoError(t, err)
				s.Skew(s.Machines, skews[1])
				enrol := func(token string) error {
					_, err := client.Enrol(t.Context(), token, filepath.Join(t.TempDir(), "config"), client.Options{Network: &s.Network})
					return err
				}
				time.Sleep(life - 2*time.Second)
				require.NoError(t, enrol(tokens[0]))
				time.Sleep(3 * time.Second)
				require.ErrorContains(t, enrol(tokens[1]), "has expired")
			})
		})
	}
}
