//go:build unix

package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// quotas.md: "A quota keeps one source, faulty or infected, from filling the cluster."
func TestASourcesRestoresAndRenewalsDoNotGrowTheTrailPastItsQuota(t *testing.T) {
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
		pool, node := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: issued[0].ClientTLS(), Identify: pki.Identify}), s.Machines[0].Config.Self()
		defer pool.Close()
		for range 300 {
			_, err := api.RenewCredential.Call(ctx, pool.At(node.Address, node.NodeID()), &api.CertifyRequest{PublicKey: pki.PublicKey(pki.NewKey())})
			require.NoError(t, err)
		}
		for nonce := range uint64(600) {
			_, err := api.Find.Call(ctx, pool.At(node.Address, node.NodeID()), &api.FindRequest{Backup: id[:], Pattern: []byte("*"), Nonce: nonce})
			require.NoError(t, err)
		}
		stored := 0
		s.View(s.Site(0)[0], func(r rsm.Reader) {
			for entry := range catalog.Trail(r, 0, 0) {
				stored += len(entry)
			}
		})
		require.LessOrEqual(t, stored, quota)

		other, before := s.Save("east", "web"), s.Recorded("east", "restore")
		require.NoError(t, source.Walk(ctx, other, "", func(*client.Entry) error { return nil }))
		require.Equal(t, before+1, s.Recorded("east", "restore"), "a flood hides no restore of another backup")
	})
}
