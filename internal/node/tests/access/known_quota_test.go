//go:build unix

package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// quotas.md: "A quota keeps one source, faulty or infected, from filling the cluster."
func TestKnownBug_A15_ASourcesRestoresGrowTheTrailPastItsQuota(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		const quota, restores = 32 << 10, 800
		ctx, admin := t.Context(), s.Client("east")
		require.NoError(t, admin.SetQuota(ctx, client.Quota{Sources: "*", Bytes: quota}))
		id := s.Save("east", "web")
		issued, err := admin.Issue(ctx, []client.Grant{{Name: "web", Roles: client.RoleSource}})
		require.NoError(t, err)
		source, err := client.New(issued[0], client.Options{Site: "east", Cache: client.NoCache{}, Network: &s.Network})
		require.NoError(t, err)
		defer source.Close()

		for range restores {
			require.NoError(t, source.Walk(ctx, id, "", func(*client.Entry) error { return nil }), "restores are never limited")
		}
		stored := 0
		s.View(s.Site(0)[0], func(r rsm.Reader) {
			for entry := range catalog.Trail(r, 0, 0) {
				stored += len(entry)
			}
		})
		knowntest.Expect(t, stored <= quota, "a source cannot make a node keep more than its quota")
	})
}
