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
