package remote

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// threeNodes serves the methods that any registrars add at a:1 and b:1 in the east, and at c:1 in the west.
func threeNodes(t *testing.T, network wire.Network, registrars ...func(*site.Node, *wire.Server)) *Cluster {
	return serveMap(t, mapOfThree(), network, registrars...)
}

func mapOfThree() *site.Map {
	return &site.Map{
		Version: 1, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Cells: []*site.Cell{{}}, Settings: site.DefaultSettings(),
		Nodes: []*site.Node{{Id: 1, Name: "a", Address: "a:1"}, {Id: 2, Name: "b", Address: "b:1"}, {Id: 3, Name: "c", Address: "c:1", Site: 1}},
	}
}

func serveMap(t *testing.T, m *site.Map, network wire.Network, registrars ...func(*site.Node, *wire.Server)) *Cluster {
	secrets, err := config.NewCluster(m)
	require.NoError(t, err)
	for _, n := range m.Nodes {
		own, err := secrets.Node(n.NodeID(), "unused")
		require.NoError(t, err)
		server := wire.NewServer(wire.ServerConfig{TLS: own.ServerTLS(), Identify: pki.Identify})
		for _, register := range registrars {
			register(n, server)
		}
		listener, err := network.Listen(n.Address)
		require.NoError(t, err)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Close)
	}
	user, err := secrets.Client(vault.Identity{Name: "test", Roles: vault.RoleRestore})
	require.NoError(t, err)
	pool := wire.NewPool(wire.PoolConfig{Network: network, TLS: user.ClientTLS(), Identify: pki.Identify})
	t.Cleanup(pool.Close)
	cluster, err := New(pool, m, cache.None{}, "")
	require.NoError(t, err)
	return cluster
}

func TestACallTriesTheOtherSiteHoweverSlowlyTheFirstRefuses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := threeNodes(t, new(testnet.Memory))
		require.NoError(t, cluster.Anywhere(0).Prefer(0).With(Change).Do(t.Context(), func(at vault.Site, _ wire.Caller) error {
			if at == 1 {
				return nil
			}
			time.Sleep(ElectionPatience)
			return vault.Unavailable
		}))
	})
}

// A node of an earlier release hangs up when it is demoted, which at the peak can befall several in turn.
func TestASlowCallOutlastsNodesThatHangUpOnIt(t *testing.T) {
	for _, want := range []struct {
		hangUps int32
		kind    vault.Kind
	}{{3, 0}, {100, vault.Unknown}} {
		synctest.Test(t, func(t *testing.T) {
			var tries atomic.Int32
			network := &severable{Network: new(testnet.Memory)}
			cluster := threeNodes(t, network, func(_ *site.Node, server *wire.Server) {
				slowCall.Handle(server, func(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
					if tries.Add(1) <= want.hangUps && pace.Sleep(ctx, 2*ElectionPatience) {
						network.sever()
						<-ctx.Done()
					}
					return new(api.Empty), nil
				})
			})
			began := time.Now()
			_, err := slowCall.Call(t.Context(), cluster.Anywhere(0).At(0).With(Change), new(api.Empty))
			require.Equal(t, want.kind, vault.KindOf(err), "%v", err)
			require.Less(t, time.Since(began), 2*OverloadPatience)
		})
	}
}

// severable can break all the connections that were dialled.
type severable struct {
	wire.Network
	conns sync.Map
}

func (n *severable) Dial(ctx context.Context, address string) (net.Conn, error) {
	conn, err := n.Network.Dial(ctx, address)
	if err == nil {
		n.conns.Store(conn, nil)
	}
	return conn, err
}

func (n *severable) sever() {
	for conn := range n.conns.Range {
		_ = conn.(net.Conn).Close()
	}
}

var slowCall = wire.NewMethod[api.Empty, api.Empty]("test.slow", vault.RoleRestore, 0)
