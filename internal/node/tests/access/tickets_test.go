package access_test

import (
	"crypto/tls"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/node/tickets"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestASitesSessionsOutliveItsNodesButNotTheWholeSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random := nodetest.NewCluster(t), rand.New(rand.NewPCG(1, 1))
		defer c.Close()
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		user, err := c.Secrets.Client(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"})
		require.NoError(t, err)
		// It files every session under the first site, and so offers that site's ticket to all.
		sessions := user.Trust.NewSessions(user.Credential, 0, cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes},
			func(vault.NodeID) (vault.Site, bool) { return 0, true })
		resuming := func(machines []*nodetest.Machine) (count int) {
			for _, m := range machines {
				raw, err := c.Network.Dial(t.Context(), m.Config.Self().Address)
				require.NoError(t, err)
				if tls.Client(raw, sessions.Resume(m.Config.ID)).HandshakeContext(t.Context()) == nil {
					count++
				}
				require.NoError(t, raw.Close())
			}
			return count
		}
		east, west := c.Site(0), c.Site(1)
		begin := func() {
			pool := wire.NewPool(wire.PoolConfig{Network: &c.Network, Sessions: sessions, Identify: pki.Identify})
			defer pool.Close()
			_, err := api.GetMap.Call(t.Context(), pool.At(east[3].Config.Self().Address, east[3].Config.ID), new(api.GetMapRequest))
			require.NoError(t, err)
		}
		ask := wire.NewMethod[tickets.Keys, tickets.Keys]("tickets.ask", vault.RoleNode, wire.Ordinary)
		far := wire.NewPool(wire.PoolConfig{Network: &c.Network, TLS: user.Trust.ClientTLS(west[0].Config.Credential), Identify: pki.Identify})
		defer far.Close()
		_, err = ask.Call(t.Context(), far.At(east[0].Config.Self().Address, 0), new(tickets.Keys))
		require.ErrorIs(t, err, vault.Denied)

		begin()
		require.Equal(t, len(east), resuming(east))
		require.Zero(t, resuming(west))

		for _, m := range east {
			c.CutPower([]*nodetest.Machine{m}, 100, random)
			c.Start([]*nodetest.Machine{m})
			require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		}
		require.Equal(t, len(east), resuming(east), "after each has restarted")

		c.CutPower(east, 100, random)
		c.Start(east)
		require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
		require.Zero(t, resuming(east), "no disk and no secret gives the keys back")
		begin()
		require.Equal(t, len(east), resuming(east))
	})
}

// A ticket outlives the revocation, so it is each call that must be refused.
func TestARevokedCredentialIsRefusedOnAResumedSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), nodetest.Patience))
		issued, err := admin.Issue(t.Context(), []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
		require.NoError(t, err)
		user := issued[0]
		sessions := user.Trust.NewSessions(user.Credential, 0, cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes},
			func(id vault.NodeID) (vault.Site, bool) { return user.Map.Node(id).SiteID(), true })
		dial := func(m *nodetest.Machine, sessions wire.Sessions) wire.Caller {
			pool := wire.NewPool(wire.PoolConfig{Network: &c.Network, Sessions: sessions, Identify: pki.Identify})
			t.Cleanup(pool.Close)
			return pool.At(m.Config.Self().Address, m.Config.ID)
		}
		list := func(node wire.Caller) error {
			_, err := api.List.Call(t.Context(), node, &api.ListRequest{Limit: 1})
			return err
		}
		for s := range nodetest.SiteNames {
			m := c.Site(s)[0]
			require.NoError(t, list(dial(m, sessions)))
		}
		var open []wire.Caller
		for _, m := range c.Machines {
			node := dial(m, onlyResumed{sessions})
			require.NoError(t, list(node))
			open = append(open, node)
		}

		_, err = admin.Revoke(t.Context(), "leaver")
		require.NoError(t, err)
		for i, m := range c.Machines {
			for _, node := range []wire.Caller{open[i], dial(m, onlyResumed{sessions})} {
				err := list(node)
				require.ErrorIs(t, err, vault.Denied)
				require.ErrorContains(t, err, "revoked")
			}
		}
	})
}

// onlyResumed never falls back on a full handshake.
type onlyResumed struct{ *pki.Sessions }

func (s onlyResumed) Begin(node vault.NodeID) *tls.Config { return s.Resume(node) }
