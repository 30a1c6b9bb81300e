package peers_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestANodeInARushDemotesItselfWhileItsHostAloneIsStarved(t *testing.T) {
	answer := func(_ context.Context, _ *vault.Identity, in *peers.Ping) (*peers.Ping, error) { return in, nil }
	for name, c := range map[string]struct {
		own, others float64 // the shares that the hosts lose
		gap         time.Duration
		level       vault.Level
		demoted     bool
	}{
		"starved":            {0.6, 0.1, 5 * time.Millisecond, vault.ProofLevel, true},
		"a little short":     {0.3, 0, 5 * time.Millisecond, vault.ProofLevel, false},
		"all are short":      {0.6, 0.4, 5 * time.Millisecond, vault.ProofLevel, false},
		"there is no rush":   {0.6, 0.1, 100 * time.Millisecond, vault.ProofLevel, false},
		"before the upgrade": {0.6, 0.1, 5 * time.Millisecond, vault.LineLevel, false},
	} {
		t.Run(name, func(t *testing.T) {
			var relieved atomic.Bool
			var syncs atomic.Int64
			slowness := func(node int) *peers.Slowness {
				s, stolen, all := slownessOf(func() { syncs.Add(1) }, 0), 0.0, 0.0
				s.HostTimes = func() (float64, float64) {
					share := c.others
					if node == 2 && !relieved.Load() {
						share = c.own
					}
					stolen, all = stolen+share, all+1
					return stolen, all
				}
				return s
			}
			simulateCells(t, 1, 8, slowness, func(t *testing.T, _ *testnet.Memory, nodes []*node) {
				for _, n := range nodes {
					n.Map().Settings.FormatLevel = uint32(c.level)
					write.Handle(n.server, answer)
				}
				load := func(span time.Duration) {
					for range span / c.gap {
						for _, member := range nodes[0].Members() {
							_, err := write.Call(t.Context(), nodes[0].Node(member.NodeID()), &peers.Ping{})
							require.NoError(t, err)
						}
						time.Sleep(c.gap)
					}
				}
				for range 2 { // it stays so for longer than one vote lasts
					load(8 * time.Second)
					for i, n := range nodes {
						require.Equal(t, c.demoted && i == 2, n.Demoted(), "node %d", i)
						require.Equal(t, c.demoted, wire.Slow(n.Node(3)), "as node %d knows it", i)
					}
				}
				require.Zero(t, syncs.Load(), "no watch is needed")
				if c.demoted {
					relieved.Store(true)
					load(12 * time.Second)
					require.False(t, wire.Slow(nodes[0].Node(3)))
				}
			})
		})
	}
}
