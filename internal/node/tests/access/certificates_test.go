package access_test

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
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const year = 365 * 24 * time.Hour

// moveDate does in one change of the map what the cluster does a day at a time. Clients made later know the date.
func moveDate(c *nodetest.Cluster, by time.Duration, also func(*site.Map)) {
	next, through := c.Secrets.Map.CloneVT(), c.Machines[0].Config
	next.Version++
	next.Credentials.Date += int64(by / time.Second)
	also(next)
	pool := wire.NewPool(wire.PoolConfig{Network: &c.Network, TLS: through.Trust.ClientTLS(through.Credential), Identify: pki.Identify})
	defer pool.Close()
	propose := wire.NewMethod[settings.Command, settings.Outcome]("settings.propose", vault.RoleNode, wire.Ordinary)
	_, err := propose.Call(c.T.Context(), pool.At(through.Self().Address, through.ID), &settings.Command{Map: next})
	require.NoError(c.T, err)
	c.Secrets.Map = next
	time.Sleep(30 * time.Second) // the other site asks for it
}

// requireCurrent checks that the cluster is healthy and takes a backup, and that each node shows a current certificate.
func requireCurrent(c *nodetest.Cluster, machines []*nodetest.Machine) {
	ctx, user := c.T.Context(), c.Client("east")
	require.NoError(c.T, user.WaitHealthy(ctx, nodetest.Patience))
	made, err := user.Backup(ctx, client.Stream("file", bytes.NewReader([]byte("content"))), client.BackupOptions{Source: "laptop"})
	require.NoError(c.T, err)
	require.Equal(c.T, "content", nodetest.ContentsOf(c.T, c.Client("west"), made.ID)["file"])
	date := c.Secrets.Map.Credentials.Date
	for _, m := range machines {
		raw, err := c.Network.Dial(ctx, m.Config.Self().Address)
		require.NoError(c.T, err)
		conn := tls.Client(raw, c.Secrets.Trust.ClientTLS(m.Config.Credential))
		require.NoError(c.T, conn.HandshakeContext(ctx))
		id, err := pki.Identify(conn.ConnectionState().PeerCertificates[0])
		require.NoError(c.T, err)
		require.False(c.T, pki.RenewalDue(id, date), id.Name)
		require.InDelta(c.T, pki.Expiry(date), id.Expires, (pki.Lifetime / 3).Seconds(), id.Name)
		require.NoError(c.T, raw.Close())
	}
}

func TestNodesCertificatesRenewThemselves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, random, same := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 1}), rand.New(rand.NewPCG(1, 1)), func(*site.Map) {}
		defer c.Close()
		requireCurrent(c, c.Machines)

		t.Log("while they run")
		moveDate(c, year, same)
		requireCurrent(c, c.Machines)

		t.Log("after being off past expiry, with an old disk or an empty one")
		away := []*nodetest.Machine{c.Site(0)[1], c.Site(0)[2], c.Site(1)[1], c.Site(1)[2]}
		c.CutPower(away, 0, random)
		away[0].Disk, away[2].Disk = disktest.New(), disktest.New()
		time.Sleep(10 * time.Second) // for new leaders
		moveDate(c, 3*year, same)
		c.Start(away)
		requireCurrent(c, c.Machines)

		t.Log("when a whole site comes back with only its first configs")
		c.CutPower(c.Site(1), 0, random)
		for _, m := range c.Site(1) {
			m.Disk = disktest.New()
		}
		c.Start(c.Site(1))
		requireCurrent(c, c.Machines)

		t.Log("when the whole cluster has been off for ten years, or every clock says so")
		c.CutPower(c.Machines, 0, random)
		time.Sleep(10 * year)
		c.Start(c.Machines)
		requireCurrent(c, c.Machines)

		t.Log("but a node that was removed meanwhile hears of it, and stops")
		last := len(c.Machines) - 1
		c.CutPower(c.Machines[last:], 0, random)
		time.Sleep(10 * time.Second)
		moveDate(c, 3*year, func(m *site.Map) { m.LastNode, m.Nodes = m.Nodes[last].Id, m.Nodes[:last] })
		c.Start(c.Machines[last:])
		select {
		case err := <-c.Machines[last].Process.Ended:
			require.NoError(t, err)
		case <-time.After(nodetest.Patience):
			t.Fatal("it still runs")
		}
		requireCurrent(c, c.Machines[:last])
	})
}

// West's configs name no node of east that is left, so it can only be dialled.
func TestASiteWithOnlyItsFirstConfigsIsFoundByATwinThatWasReplacedYearsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		moveDate(c, 3*year, func(*site.Map) {})
		c.ReplaceEast(&client.Reshaping{Lost: true, WholeSite: true})
		c.Restart(c.Site(1), func() {
			for _, m := range c.Site(1) {
				m.Disk = disktest.New()
			}
		})
		requireCurrent(c, c.Machines)
	})
}
