package node_test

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
)

func TestASitesSessionsOutliveItsNodesButNotTheWholeSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random := newCluster(t), rand.New(rand.NewPCG(1, 1))
		defer c.close()
		require.NoError(t, c.client("").WaitHealthy(t.Context(), patience))
		user, err := c.secrets.Client(vault.Identity{Name: "laptop", Roles: vault.RoleSource, Source: "laptop"})
		require.NoError(t, err)
		// It files every session under the first site, and so offers that site's ticket to all.
		sessions := user.Trust.NewSessions(user.Credential, 0, cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes},
			func(vault.NodeID) (vault.Site, bool) { return 0, true })
		resuming := func(machines []*machine) (count int) {
			for _, m := range machines {
				raw, err := c.network.Dial(t.Context(), m.config.Self().Address)
				require.NoError(t, err)
				if tls.Client(raw, sessions.Resume(m.config.ID)).HandshakeContext(t.Context()) == nil {
					count++
				}
				require.NoError(t, raw.Close())
			}
			return count
		}
		east, west := c.site(0), c.site(1)
		begin := func() {
			pool := wire.NewPool(wire.PoolConfig{Network: &c.network, Sessions: sessions, Identify: pki.Identify})
			defer pool.Close()
			_, err := api.GetMap.Call(t.Context(), pool.At(east[3].config.Self().Address, east[3].config.ID), new(api.GetMapRequest))
			require.NoError(t, err)
		}
		ask := wire.NewMethod[tickets.Keys, tickets.Keys]("tickets.ask", vault.RoleNode, wire.Ordinary)
		far := wire.NewPool(wire.PoolConfig{Network: &c.network, TLS: user.Trust.ClientTLS(west[0].config.Credential), Identify: pki.Identify})
		defer far.Close()
		_, err = ask.Call(t.Context(), far.At(east[0].config.Self().Address, 0), new(tickets.Keys))
		require.ErrorIs(t, err, vault.Denied)

		begin()
		require.Equal(t, len(east), resuming(east))
		require.Zero(t, resuming(west))

		for _, m := range east {
			c.cutPower([]*machine{m}, 100, random)
			c.start([]*machine{m})
			require.NoError(t, c.client("").WaitHealthy(t.Context(), patience))
		}
		require.Equal(t, len(east), resuming(east), "after each has restarted")

		c.cutPower(east, 100, random)
		c.start(east)
		require.NoError(t, c.client("").WaitHealthy(t.Context(), patience))
		require.Zero(t, resuming(east), "no disk and no secret gives the keys back")
		begin()
		require.Equal(t, len(east), resuming(east))
	})
}

// A ticket outlives the revocation, so it is each call that must be refused.
func TestARevokedCredentialIsRefusedOnAResumedSession(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		defer c.close()
		admin := c.client("")
		require.NoError(t, admin.WaitHealthy(t.Context(), patience))
		issued, err := admin.Issue(t.Context(), []client.Grant{{Name: "leaver", Roles: client.RoleRestore}})
		require.NoError(t, err)
		user := issued[0]
		sessions := user.Trust.NewSessions(user.Credential, 0, cache.Folder{Path: t.TempDir(), Bytes: cache.DefaultBytes},
			func(id vault.NodeID) (vault.Site, bool) { return user.Map.Node(id).SiteID(), true })
		dial := func(m *machine, sessions wire.Sessions) wire.Caller {
			pool := wire.NewPool(wire.PoolConfig{Network: &c.network, Sessions: sessions, Identify: pki.Identify})
			t.Cleanup(pool.Close)
			return pool.At(m.config.Self().Address, m.config.ID)
		}
		list := func(node wire.Caller) error {
			_, err := api.List.Call(t.Context(), node, &api.ListRequest{Limit: 1})
			return err
		}
		for s := range siteNames {
			m := c.site(s)[0]
			require.NoError(t, list(dial(m, sessions)))
		}
		var open []wire.Caller
		for _, m := range c.machines {
			node := dial(m, onlyResumed{sessions})
			require.NoError(t, list(node))
			open = append(open, node)
		}

		_, err = admin.Revoke(t.Context(), "leaver")
		require.NoError(t, err)
		for i, m := range c.machines {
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
