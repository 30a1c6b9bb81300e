package access_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/cell"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node"
	"github.com/lockvault/lockvault/internal/stores/keys"
	"github.com/lockvault/lockvault/internal/stores/peers"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const forgedName = "somebody else"

// forger stands for an edit of one site's disks. It changes the name in the second
// and last entry of its copy of the first site's trail, and mends the chain.
type forger struct{}

func (forger) NewPeers(config peers.Config) node.Peers { return peers.New(config) }

func (forger) Assembled(*clock.Wall, *keys.Service) {}

func (forger) OpenCell(config cell.Config) (node.Cell, error) {
	key := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(rsm.Catalog), 'a', 0}, n) }
	config.Machines[rsm.Catalog] = func(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
		result, err := catalog.Apply(store, at, raw)
		event := new(catalog.Event)
		if length, _ := catalog.TrailEnd(store, 0); length == 2 && event.UnmarshalVT(store.Get(key(2))) == nil {
			event.By = forgedName
			entry, _ := event.MarshalVT()
			hash := sha256.Sum256(entry)
			store.Set(key(2), entry)
			store.Set(key(0), append(binary.BigEndian.AppendUint64(nil, 2), hash[:]...))
		}
		return result, err
	}
	return cell.Open(config)
}

// withForged runs a test once some machines have rewritten their copies of the first site's trail.
func withForged(t *testing.T, choose func(*nodetest.Cluster) []*nodetest.Machine, test func(*testing.T, *nodetest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := nodetest.NewCluster(t), t.Context()
		defer c.Close()
		admin, forgers := c.Client(""), choose(c)
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
		c.CutPower(forgers, 100, rand.New(rand.NewPCG(1, 1)))
		c.Prepare(forgers)
		for _, m := range forgers {
			life, stop := context.WithCancel(context.Background())
			p := m.Process
			p.Stop = stop
			host := node.Host{FS: m.Disk, Network: p, Logger: slog.New(slog.DiscardHandler), Rig: forger{}}
			go func() { p.Ended <- node.RunOn(life, m.Config, host) }()
		}
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))

		saved, err := c.Client(nodetest.SiteNames[0]).Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "records"})
		require.NoError(t, err)
		_, err = admin.Hold(ctx, saved.ID, "case", "a lawsuit")
		require.NoError(t, err)
		_, err = admin.Release(ctx, saved.ID, "case", "settled")
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		test(t, c)
	})
}

// locks.md: "audit verify: Checks every entry's hash at both sites, and that the copies agree. Exits 1 on an edit or a gap."
func TestARewriteAtOneSiteOutlastsNoRestartUnnoticed(t *testing.T) {
	withForged(t, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1) }, func(t *testing.T, c *nodetest.Cluster) {
		ctx := t.Context()
		_, err := c.Client("").VerifyAudit(ctx, nil)
		require.ErrorIs(t, err, client.Damaged, "the rewrite shows at first")

		// The site that nobody has touched restarts, and loses nothing.
		c.CutPower(c.Site(0), 100, rand.New(rand.NewPCG(1, 1)))
		c.Start(c.Site(0))
		admin := c.Client("")
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
		ends, err := admin.VerifyAudit(ctx, nil)
		require.ErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, "rewritten")
		require.NotEmpty(t, ends)
		_, err = admin.VerifyAudit(ctx, ends)
		require.NoError(t, err, "whoever has seen the rewrite can check on from there")
	})
}

func TestARewriteOnOneNodeIsFoundEveryTime(t *testing.T) {
	withForged(t, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1)[5:6] }, func(t *testing.T, c *nodetest.Cluster) {
		for range 10 {
			_, err := c.Client("").VerifyAudit(t.Context(), nil)
			require.ErrorIs(t, err, client.Damaged)
		}
	})
}
