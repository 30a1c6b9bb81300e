package index_test

import (
	"context"
	"crypto/rand"
	"log/slog"
	randv2 "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/clock"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

// cluster is two sites of cells whose packs exist only as tables.
type cluster struct {
	tb         testing.TB
	net        *testnet.Net
	nodes      []*node
	siteMap    atomic.Pointer[site.Map]
	tables     sync.Map
	tablesRead atomic.Int64
	traffic    traffic
	// onTable, if set, runs before a table is read, and can fail that.
	onTable atomic.Pointer[func(vault.PackID) error]
	// configure, if set, has its say before each start of a node.
	configure func(*index.Config)
	// onCall, if set, sees each call to a node before it leaves.
	onCall atomic.Pointer[func(from, to *node, method string, request wire.Message)]
}

type member = testnet.Node

type node struct {
	*member
	cluster *cluster
	index   *index.Service
	disk    *disktest.Disk
	stop    func()
}

func (n *node) Map() *site.Map { return n.cluster.siteMap.Load() }

func newCluster(tb testing.TB, cells, nodesPerCell int) *cluster {
	return newClusterWith(tb, cells, nodesPerCell, nil)
}

func newClusterWith(tb testing.TB, cells, nodesPerCell int, configure func(*index.Config)) *cluster {
	c := &cluster{tb: tb, configure: configure, net: testnet.New(tb.Context(), cells, nodesPerCell, map[rsm.Machine]rsm.Apply{rsm.Packdir: packdir.Apply})}
	c.siteMap.Store(c.net.Map)
	for _, member := range c.net.Nodes {
		n := &node{member: member, cluster: c, disk: disktest.New()}
		c.nodes = append(c.nodes, n)
		n.start()
		tb.Cleanup(func() { n.stop() })
	}
	return c
}

func (n *node) start() {
	c := n.cluster
	config := index.Config{
		Peers: n, Server: n, Log: n.Log, FS: n.disk, Dir: "index", Clock: &clock.Wall{}, Logger: slog.New(slog.DiscardHandler),
	}
	if c.configure != nil {
		c.configure(&config)
	}
	service, err := index.New(config)
	require.NoError(c.tb, err)
	service.SetTables(func(_ context.Context, pack *packdir.Pack) ([]vault.ChunkID, error) {
		c.tablesRead.Add(1)
		if before := c.onTable.Load(); before != nil {
			if err := (*before)(pack.PackID()); err != nil {
				return nil, err
			}
		}
		ids, _ := c.tables.Load(pack.PackID())
		return ids.([]vault.ChunkID), nil
	})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { service.Run(ctx) })
	n.index, n.stop = service, func() {
		n.Down.Store(true)
		cancel()
		running.Wait()
		require.NoError(c.tb, service.Close())
	}
	n.Down.Store(false)
}

func (n *node) crash() {
	synced := n.disk.CrashClone(vfs.CrashCloneCfg{})
	n.stop()
	n.disk = synced
}

func randomIDs(count int) []vault.ChunkID {
	ids := make([]vault.ChunkID, count)
	for i := range ids {
		_, _ = rand.Read(ids[i][:])
	}
	return ids
}

// pack makes a pack of the chunks in a cell, without registering it.
func (c *cluster) pack(cell vault.CellID, ids []vault.ChunkID) []vault.Ref {
	id, refs := vault.NewPackID(cell, time.Now().UnixMilli(), randv2.Uint64()), make([]vault.Ref, len(ids))
	for slot := range refs {
		refs[slot] = vault.Ref{Pack: id, Slot: uint16(slot)}
	}
	c.tables.Store(id, ids)
	return refs
}

func (c *cluster) eachLog(cell vault.CellID, do func(rsm.Log)) {
	for s := range vault.Site(vault.Sites) {
		do(c.net.Nodes[c.net.Map.Members(s, cell)[0].Id-1].Log)
	}
}

func (c *cluster) register(refs []vault.Ref) []vault.Ref {
	id := refs[0].Pack
	c.eachLog(id.Cell(), func(log rsm.Log) {
		stripe := &packdir.Stripe{Nodes: []uint32{1, 2, 3, 4, 5, 6}, DataShards: 4, ParityShards: 2}
		pack := &packdir.Pack{Id: id[:], Slots: uint32(len(refs)), Stripe: stripe, Bytes: 1}
		_, err := (&packdir.Command{Register: &packdir.Register{Pack: pack}}).Propose(c.tb.Context(), log)
		require.NoError(c.tb, err)
	})
	return refs
}

// reclaimAll sweeps cell 0 until nothing in it is left.
func (c *cluster) reclaimAll() {
	c.eachLog(0, func(log rsm.Log) {
		for range 3 {
			var commands []*packdir.Command
			log.View(func(r rsm.Reader) {
				commands = slices.Collect(packdir.Sweeps(r, packdir.Cycle(r)+1, packdir.Marks{}, 1))
			})
			for _, command := range commands {
				_, err := command.Propose(c.tb.Context(), log)
				require.NoError(c.tb, err)
			}
		}
	})
}

// store publishes new chunks, as a backup does.
func (c *cluster) store(count int) ([]vault.ChunkID, []vault.Ref) {
	ids := randomIDs(count)
	refs := c.register(c.pack(0, ids))
	require.Equal(c.tb, refs, c.nodes[0].index.Publish(c.tb.Context(), ids, refs))
	c.awaitRecords()
	return ids, refs
}

func (c *cluster) awaitRecords() {
	for _, n := range c.nodes {
		n.index.AwaitRecords(c.tb.Context())
	}
}

func (n *node) report() *api.NodeReport {
	report := &api.NodeReport{}
	n.index.Report(report)
	return report
}

func (c *cluster) requireCounts(entries, duplicates uint64) {
	c.tb.Helper()
	c.awaitRecords()
	var sums [vault.Sites][2]uint64
	for _, n := range c.nodes {
		report := n.report()
		require.Empty(c.tb, report.Problems)
		sums[n.Self().Site][0] += report.IndexEntries
		sums[n.Self().Site][1] += report.DuplicateChunks
	}
	require.Equal(c.tb, [vault.Sites][2]uint64{{entries, duplicates}, {entries, duplicates}}, sums)
}

// requireFound asks twice, the second time of hubs that remember nothing, so that the owners must answer.
func (c *cluster) requireFound(ids []vault.ChunkID, refs []vault.Ref) {
	c.tb.Helper()
	for range 2 {
		for _, n := range c.nodes {
			if !n.Down.Load() {
				require.Equal(c.tb, refs, n.index.Lookup(c.tb.Context(), ids), n.Self().Name)
			}
		}
		c.awaitRecords()
		for _, n := range c.nodes {
			n.index.ForgetOffers()
		}
	}
}

// simulate gives a test two cells of three nodes at each site, on simulated time.
// Nodes 0 to 2 are cell 0 at the first site, and nodes 3 to 5 its twin.
func simulate(t *testing.T, test func(t *testing.T, c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, 3)
		synctest.Wait()
		test(t, c)
	})
}

func settle() { time.Sleep(time.Minute) }

func TestRacingPublishersAgreeOnOneCopyAndTheRestAreCounted(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids := randomIDs(500)
		own, won := make([][]vault.Ref, len(c.nodes)), make([][]vault.Ref, len(c.nodes))
		var all sync.WaitGroup
		for i, n := range c.nodes {
			own[i] = c.register(c.pack(n.Self().CellID(), ids))
			all.Go(func() { won[i] = n.index.Publish(t.Context(), ids, own[i]) })
		}
		all.Wait()
		for i := range won {
			require.Equal(t, won[0], won[i])
		}
		settle()
		c.requireFound(ids, won[0])
		c.requireCounts(500, 500*11)
		for _, refs := range own[1:] {
			require.NoError(t, c.nodes[0].index.Drop(t.Context(), ids, refs))
			require.NoError(t, c.nodes[3].index.Drop(t.Context(), ids, refs))
		}
		c.requireCounts(500, 0)
		c.requireFound(ids, own[0])
	})
}

func TestReplaceIsACompareAndSwap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, stale := c.store(100)
		first, second := c.register(c.pack(1, ids)), c.register(c.pack(1, ids))
		require.Equal(t, first, c.nodes[4].index.Replace(t.Context(), ids, stale, first))
		require.Equal(t, first, c.nodes[7].index.Replace(t.Context(), ids, stale, second))
		c.requireFound(ids, first)
		c.requireCounts(100, 200)
	})
}

func TestADeadOwnerIsPassedOverAndCatchesUp(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes[1].Down.Store(true)
		ids, refs := c.store(1000)
		c.requireFound(ids, refs)
		settle()
		c.nodes[1].Down.Store(false)
		settle()
		c.requireCounts(1000, 0)
		require.Zero(t, c.tablesRead.Load(), "the other site's copy was enough")
	})
}

func TestWhatBothOwnersMissedIsRebuilt(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.nodes[1].Down.Store(true)
		c.net.Cut.Store(true)
		ids, refs := c.store(1000)
		settle()
		c.nodes[1].Down.Store(false)
		c.net.Cut.Store(false)
		settle()
		c.requireCounts(1000, 0)
		c.requireFound(ids, refs)
	})
}

func TestAnEmptyOrOldDiskIsRefilledFromTheOtherSite(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.store(1000)
		settle()
		old := c.nodes[1].disk.CrashClone(vfs.CrashCloneCfg{})
		ids, refs := c.store(4000)
		for _, disk := range []*disktest.Disk{old, disktest.New()} {
			c.nodes[1].stop()
			c.nodes[1].disk = disk
			c.nodes[1].start()
			c.requireFound(ids, refs)
			settle()
			c.requireCounts(5000, 0)
		}
		require.Zero(t, c.tablesRead.Load())
	})
}

func TestAnEmptyDiskIsRefilledThoughItsOwnCellHasNoPacks(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.store(1000)
		settle()
		n := c.nodes[len(c.nodes)-1]
		require.NotZero(t, n.Self().Cell)
		n.stop()
		n.disk = disktest.New()
		n.start()
		settle()
		c.requireCounts(1000, 0)
	})
}

func TestAPowerCutAtBothSitesLosesNoEntryForLong(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.store(1000)
		time.Sleep(3 * time.Hour)
		c.store(1000)
		time.Sleep(3 * time.Hour)
		ids, refs := c.store(1000)
		for _, n := range c.nodes {
			n.crash()
		}
		for _, n := range c.nodes {
			n.start()
		}
		settle()
		c.requireCounts(3000, 0)
		c.requireFound(ids, refs)
	})
}

func TestOnlyAnUncleanStopOfBothSitesNeedsThePacksTables(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		for round, stop := range []func(*node){func(n *node) { n.stop() }, (*node).crash} {
			c.store(1000)
			for _, n := range c.nodes {
				stop(n)
			}
			for _, n := range c.nodes {
				n.start()
			}
			settle()
			c.requireCounts(uint64(round+1)*1000, 0)
			require.Equal(t, round == 1, c.tablesRead.Load() > 0)
		}
	})
}

func TestADamagedStoreIsWipedAndRefilled(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, refs := c.store(4000)
		n := c.nodes[1]
		n.stop()
		names, err := n.disk.List("index/entries")
		require.NoError(t, err)
		at := slices.IndexFunc(names, func(name string) bool { return name[len(name)-4:] == ".sst" })
		file, err := n.disk.OpenReadWrite("index/entries/"+names[at], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("rot"), 100)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		n.start()
		c.requireFound(ids, refs)
		settle()
		c.requireCounts(4000, 0)
		c.net.Cut.Store(true)
		c.requireFound(ids, refs)
	})
}

func TestEntriesOfAPackThatWasNeverRegisteredGo(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		lostIDs, slowIDs := randomIDs(300), randomIDs(200)
		lost, slow := c.pack(1, lostIDs), c.pack(1, slowIDs)
		c.nodes[0].index.Publish(t.Context(), lostIDs, lost)
		time.Sleep(index.Grace / 2)
		c.nodes[0].index.Publish(t.Context(), slowIDs, slow)
		time.Sleep(index.Grace - time.Millisecond)
		c.register(slow)
		settle()
		c.requireCounts(200, 0)
		c.requireFound(slowIDs, slow)
	})
}

func TestDropsThatComeTogetherAreAllApplied(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		const packs, kept = 12, 96
		var ids [packs][]vault.ChunkID
		var refs [packs][]vault.Ref
		for i := range packs {
			ids[i], refs[i] = c.store(vault.MaxSlots)
		}
		settle()
		began := time.Now()
		var all sync.WaitGroup
		for i := range packs {
			for _, n := range []*node{c.nodes[0], c.nodes[3]} {
				all.Go(func() { assert.NoError(t, n.index.Drop(t.Context(), ids[i][kept:], refs[i][kept:])) })
			}
		}
		all.Wait()
		require.Zero(t, time.Since(began), "no owner makes its senders wait for the batch")
		c.requireFound(ids[0][kept:], make([]vault.Ref, vault.MaxSlots-kept))
		c.requireCounts(packs*kept, 0)
		c.requireFound(ids[0][:kept], refs[0][:kept])
	})
}

func TestAnOwnerThatMissedADropPurgesByItself(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, refs := c.store(1000)
		settle()
		c.nodes[1].Down.Store(true)
		c.nodes[4].crash()
		c.reclaimAll()
		require.NoError(t, c.nodes[0].index.Drop(t.Context(), ids, refs))
		require.NoError(t, c.nodes[3].index.Drop(t.Context(), ids, refs))
		c.nodes[1].Down.Store(false)
		c.nodes[4].start()
		settle()
		c.requireCounts(0, 0)
	})
}

func TestAReclaimedChunkIsAMissAndItsNextCopyWins(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, _ := c.store(100)
		c.reclaimAll()
		require.Equal(t, make([]vault.Ref, len(ids)), c.nodes[0].index.Lookup(t.Context(), ids))
		again := c.register(c.pack(0, ids))
		require.Equal(t, again, c.nodes[0].index.Publish(t.Context(), ids, again))
		c.requireFound(ids, again)
	})
}

func TestALookupThatWillReplaceReclaimedChunksWaitsForNoDrop(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, old := c.store(100)
		settle()
		c.reclaimAll()
		index := c.nodes[0].index
		refs, stale := index.LookupToReplace(t.Context(), ids)
		require.Equal(t, make([]vault.Ref, len(ids)), refs)
		require.Equal(t, old, stale)
		_, stale = index.LookupToReplace(t.Context(), ids)
		require.Equal(t, old, stale, "nothing was dropped")

		again := c.register(c.pack(0, ids))
		require.Equal(t, again, index.Replace(t.Context(), ids, stale, again))
		settle()
		c.requireFound(ids, again)
	})
}

func TestPartitionsFollowTheMap(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, refs := c.store(3000)
		for _, change := range []func(*site.Map){
			func(m *site.Map) { m.Nodes[1].Leaving = true },
			func(m *site.Map) { m.Cells[1].Joining = true },
			func(m *site.Map) { m.Cells[1].Joining, m.Nodes[1].Leaving = false, false },
		} {
			m := c.siteMap.Load().CloneVT()
			change(m)
			c.siteMap.Store(m)
			for _, n := range c.nodes {
				n.index.MapChanged()
			}
			settle()
			c.requireCounts(3000, 0)
			c.requireFound(ids, refs)
		}
	})
}

func TestALargeSiteGoesOnWithoutAWholeCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 9, 2)
		synctest.Wait()
		for _, dead := range []int{4, 5, 13} { // all of one cell, and half of another
			c.nodes[dead].Down.Store(true)
		}
		ids, refs := c.store(2000)
		c.requireFound(ids, refs)
		for _, n := range c.nodes {
			n.Down.Store(false)
		}
		orphans := randomIDs(500)
		c.nodes[7].index.Publish(t.Context(), orphans, c.pack(3, orphans))
		settle()
		c.requireCounts(2000, 0)
	})
}

func TestALargeRefillComesInPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1)
		synctest.Wait()
		for range 20 {
			c.store(vault.MaxSlots)
		}
		c.nodes[0].stop()
		c.nodes[0].disk = disktest.New()
		c.nodes[0].start()
		settle()
		c.requireCounts(20*vault.MaxSlots, 0)
		require.Zero(t, c.tablesRead.Load())
	})
}

// BenchmarkFirstNight looks up and then publishes 60 new chunks an operation, on 16 nodes.
func BenchmarkFirstNight(b *testing.B) {
	c := newCluster(b, 1, 8)
	b.SetParallelism(64)
	b.RunParallel(func(pb *testing.PB) {
		for n := c.nodes[randv2.N(len(c.nodes))]; pb.Next(); {
			ids := randomIDs(60)
			n.index.Lookup(b.Context(), ids)
			n.index.Publish(b.Context(), ids, c.pack(0, ids))
		}
	})
	for _, n := range c.nodes {
		n.stop()
	}
}
