//go:build unix

package access_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestANodeMakesACredentialsNinthSearchWait(t *testing.T) {
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		id, node := s.Save("east", "web"), s.Machines[0].Config.Self()
		caller := func() wire.Caller {
			reader, err := s.Secrets.Client(vault.Identity{Name: "reader", Roles: vault.RoleRestore})
			require.NoError(t, err)
			pool := wire.NewPool(wire.PoolConfig{Network: &s.Network, TLS: reader.ClientTLS(), Identify: pki.Identify})
			context.AfterFunc(t.Context(), pool.Close)
			return pool.At(node.Address, node.NodeID())
		}
		refusedAtOnce := func(to wire.Caller) bool {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			defer cancel()
			_, err := api.Find.Call(ctx, to, &api.FindRequest{Pattern: []byte("*")})
			return vault.KindOf(err) == vault.Invalid
		}
		keys, faulty := make(chan struct{}), caller()
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "keys.fetch" {
				return h.Until(keys)
			}
			return h.Send()
		})
		var searches sync.WaitGroup
		for range 8 {
			searches.Go(func() {
				_, _ = api.Find.Call(t.Context(), faulty, &api.FindRequest{Backup: id[:], Pattern: []byte("*")})
			})
		}
		time.Sleep(100 * time.Millisecond)
		require.False(t, refusedAtOnce(faulty))
		require.True(t, refusedAtOnce(caller()), "another credential does not wait")
		close(keys)
		searches.Wait()
		require.True(t, refusedAtOnce(faulty))
	})
}
