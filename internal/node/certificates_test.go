package node_test

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/settings"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

const year = 365 * 24 * time.Hour

// moveDate does in one change of the map what the cluster does a day at a time. Clients made later know the date.
func (c *cluster) moveDate(by time.Duration, also func(*site.Map)) {
	next, through := c.secrets.Map.CloneVT(), c.machines[0].config
	next.Version++
	next.Credentials.Date += int64(by / time.Second)
	also(next)
	pool := wire.NewPool(wire.PoolConfig{Network: &c.network, TLS: through.Trust.ClientTLS(through.Credential), Identify: pki.Identify})
	defer pool.Close()
	propose := wire.NewMethod[settings.Command, settings.Outcome]("settings.propose", vault.RoleNode, wire.Ordinary)
	_, err := propose.Call(c.t.Context(), pool.At(through.Self().Address, through.ID), &settings.Command{Map: next})
	require.NoError(c.t, err)
	c.secrets.Map = next
	time.Sleep(30 * time.Second) // the other site asks for it
}

// requireCurrent checks that the cluster is healthy and takes a backup, and that each node shows a current certificate.
func (c *cluster) requireCurrent(machines []*machine) {
	ctx, user := c.t.Context(), c.client("east")
	require.NoError(c.t, user.WaitHealthy(ctx, patience))
	made, err := user.Backup(ctx, client.Stream("file", bytes.NewReader([]byte("content"))), client.BackupOptions{Source: "laptop"})
	require.NoError(c.t, err)
	require.Equal(c.t, "content", contentsOf(c.t, c.client("west"), made.ID)["file"])
	date := c.secrets.Map.Credentials.Date
	for _, m := range machines {
		raw, err := c.network.Dial(ctx, m.config.Self().Address)
		require.NoError(c.t, err)
		conn := tls.Client(raw, c.secrets.Trust.ClientTLS(m.config.Credential))
		require.NoError(c.t, conn.HandshakeContext(ctx))
		id, err := pki.Identify(conn.ConnectionState().PeerCertificates[0])
		require.NoError(c.t, err)
		require.False(c.t, pki.RenewalDue(id, date), id.Name)
		require.InDelta(c.t, pki.Expiry(date), id.Expires, (pki.Lifetime / 3).Seconds(), id.Name)
		require.NoError(c.t, raw.Close())
	}
}

func TestNodesCertificatesRenewThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random, same := newClusterOf(t, shape{spareNodes: 1}), rand.New(rand.NewPCG(1, 1)), func(*site.Map) {}
		defer c.close()
		c.requireCurrent(c.machines)

		t.Log("while they run")
		c.moveDate(year, same)
		c.requireCurrent(c.machines)

		t.Log("after being off past expiry, with an old disk or an empty one")
		away := []*machine{c.site(0)[1], c.site(0)[2], c.site(1)[1], c.site(1)[2]}
		c.cutPower(away, 0, random)
		away[0].disk, away[2].disk = disktest.New(), disktest.New()
		time.Sleep(10 * time.Second) // for new leaders
		c.moveDate(3*year, same)
		c.start(away)
		c.requireCurrent(c.machines)

		t.Log("when a whole site comes back with only its first configs")
		c.cutPower(c.site(1), 0, random)
		for _, m := range c.site(1) {
			m.disk = disktest.New()
		}
		c.start(c.site(1))
		c.requireCurrent(c.machines)

		t.Log("when the whole cluster has been off for ten years, or every clock says so")
		c.cutPower(c.machines, 0, random)
		time.Sleep(10 * year)
		c.start(c.machines)
		c.requireCurrent(c.machines)

		t.Log("but a node that was removed meanwhile hears of it, and stops")
		last := len(c.machines) - 1
		c.cutPower(c.machines[last:], 0, random)
		time.Sleep(10 * time.Second)
		c.moveDate(3*year, func(m *site.Map) { m.LastNode, m.Nodes = m.Nodes[last].Id, m.Nodes[:last] })
		c.start(c.machines[last:])
		select {
		case err := <-c.machines[last].process.ended:
			require.NoError(t, err)
		case <-time.After(patience):
			t.Fatal("it still runs")
		}
		c.requireCurrent(c.machines[:last])
	})
}
