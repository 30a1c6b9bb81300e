package access_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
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
	"github.com/lockvault/lockvault/internal/tools/knowntest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

const forgedName = "somebody else"

// forger stands for an edit of one site's disks. Once its copy of the first site's trail has two entries, it
// changes the last, writes the result as the entry of the number that this then has, and mends the chain.
type forger func(last *catalog.Event, hash []byte)

func rename(last *catalog.Event, _ []byte) { last.By = forgedName }

func (forger) NewPeers(config peers.Config) node.Peers { return peers.New(config) }

func (forger) Assembled(*clock.Wall, *keys.Service) {}

func (edit forger) OpenCell(config cell.Config) (node.Cell, error) {
	key := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(rsm.Catalog), 'a', 0}, n) }
	config.Machines[rsm.Catalog] = func(store rsm.Writer, at *rsm.Entry, raw []byte) ([]byte, error) {
		result, err := catalog.Apply(store, at, raw)
		event := new(catalog.Event)
		if length, end := catalog.TrailEnd(store, 0); length == 2 && event.UnmarshalVT(store.Get(key(2))) == nil {
			edit(event, end)
			entry, _ := event.MarshalVT()
			hash := sha256.Sum256(entry)
			store.Set(key(event.Number), entry)
			store.Set(key(0), append(binary.BigEndian.AppendUint64(nil, event.Number), hash[:]...))
		}
		return result, err
	}
	return cell.Open(config)
}

// withForged runs a test once some machines have rewritten their copies of the first site's trail.
func withForged(t *testing.T, edit forger, choose func(*nodetest.Cluster) []*nodetest.Machine, test func(*testing.T, *nodetest.Cluster)) {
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
			host := node.Host{FS: m.Disk, Network: p, Logger: slog.New(slog.DiscardHandler), Rig: edit}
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
	withForged(t, rename, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1) }, func(t *testing.T, c *nodetest.Cluster) {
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
	withForged(t, rename, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1)[5:6] }, func(t *testing.T, c *nodetest.Cluster) {
		for range 10 {
			_, err := c.Client("").VerifyAudit(t.Context(), nil)
			require.ErrorIs(t, err, client.Damaged)
		}
	})
}

// locks.md: "Exits 1 on an edit or a gap."
func TestKnownBug_A17_AnEntryAddedToTheTwinsCopyPassesAfterARestart(t *testing.T) {
	add := func(last *catalog.Event, hash []byte) {
		last.By, last.Number, last.Previous = forgedName, last.Number+1, hash
	}
	withForged(t, add, func(c *nodetest.Cluster) []*nodetest.Machine { return c.Site(1) }, func(t *testing.T, c *nodetest.Cluster) {
		ctx := t.Context()
		_, err := c.Client("").VerifyAudit(ctx, nil)
		require.ErrorIs(t, err, client.Damaged, "the entry shows at first")

		// The site that nobody has touched restarts, and loses nothing.
		c.CutPower(c.Site(0), 100, rand.New(rand.NewPCG(1, 1)))
		c.Start(c.Site(0))
		admin, listed := c.Client("east"), false
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
		for event, err := range admin.Audit(ctx) {
			require.NoError(t, err)
			listed = listed || event.By == forgedName
		}
		_, err = admin.VerifyAudit(ctx, nil)
		knowntest.Expect(t, !listed || errors.Is(err, client.Damaged), "audit verify fails on an entry that its site never recorded")
	})
}
