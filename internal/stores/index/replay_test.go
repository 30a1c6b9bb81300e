package index_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
)

const pairBytes = len(vault.ChunkID{}) + vault.RefSize

// traffic counts the pairs that owners get from the other site, and the refs that they ask the directories about.
type traffic struct {
	pulled, replayed, checked atomic.Int64
	// onPage, if set, follows each page of the other site's journal.
	onPage atomic.Pointer[func()]
}

func (t *traffic) reset() {
	t.pulled.Store(0)
	t.replayed.Store(0)
	t.checked.Store(0)
}

func (n *node) Cell(at vault.Site, id vault.CellID) wire.Caller {
	return counted{n.member.Cell(at, id), &n.cluster.traffic}
}

type counted struct {
	wire.Caller
	*traffic
}

func (c counted) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	err := c.Caller.Call(ctx, method, request, reply)
	switch reply := reply.(type) {
	case *index.PullReply:
		c.pulled.Add(int64(len(reply.Rows) / pairBytes))
	case *index.JournalReply:
		c.replayed.Add(int64((len(reply.Added) + len(reply.Dropped)) / pairBytes))
		if then := c.onPage.Load(); then != nil {
			(*then)()
		}
	case *index.GoneReply:
		refs, _ := refset.Decode(request.(*index.GoneRequest).Refs)
		c.checked.Add(int64(refs.Len()))
	}
	return err
}

// withStandby gives a test one cell of three nodes at each site, which has stored 8,000 chunks some minutes ago.
func withStandby(t *testing.T, level *atomic.Uint32, test func(t *testing.T, c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := newClusterWith(t, 1, 3, func(config *index.Config) {
			if config.Standby = true; level != nil {
				config.Level = func() vault.Level { return vault.Level(level.Load()) }
			}
		})
		synctest.Wait()
		c.store(4000)
		c.store(4000)
		time.Sleep(5 * time.Minute)
		c.traffic.reset()
		test(t, c)
	})
}

func (n *node) journalFiles() []string {
	names, _ := n.disk.List("index/entries.journal")
	return names
}

func TestAStartReadsNoEntry(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		c.nodes[1].crash()
		c.nodes[1].start()
		settle()
		for _, n := range c.nodes {
			n.stop()
		}
		for _, n := range c.nodes {
			n.start()
		}
		settle()
		c.requireCounts(8000, 0)
		require.Zero(t, c.traffic.pulled.Load()+c.traffic.replayed.Load()+c.traffic.checked.Load()+c.tablesRead.Load())
	})
}

func TestAnOwnerFetchesOnlyWhatItMissed(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		c.nodes[1].crash()
		ids, refs := c.store(600)
		settle()
		c.traffic.reset()
		c.nodes[1].start()
		settle()
		require.Zero(t, c.traffic.pulled.Load()+c.tablesRead.Load())
		require.Positive(t, c.traffic.replayed.Load())
		require.Less(t, c.traffic.replayed.Load()+c.traffic.checked.Load(), int64(8000/3), "a share of the index has been read")
		c.requireCounts(8600, 0)
		c.net.Cut.Store(true)
		c.requireFound(ids, refs)
	})
}

func TestAnOwnerReplaysTheDropsThatItMissedFromItsOwnSite(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		ids, refs := c.store(600)
		settle()
		n := c.nodes[1]
		before := n.disk.CrashClone(vfs.CrashCloneCfg{})
		c.reclaimAll()
		require.NoError(t, c.nodes[0].index.Drop(t.Context(), ids, refs))
		settle()
		n.stop()
		n.disk = before // so nobody knows of anything that it missed
		c.traffic.reset()
		n.start()
		settle()
		entries := uint64(0)
		for _, n := range c.nodes[:3] {
			entries += n.report().IndexEntries
		}
		require.EqualValues(t, 8000, entries)
		require.Less(t, c.traffic.checked.Load(), int64(8000/3), "a share of the index has been read")
	})
}

func TestAnOwnerCatchesUpWhateverBecomesOfTheJournals(t *testing.T) {
	loseJournals := func(c *cluster) {
		for _, n := range c.nodes[3:] {
			n.stop()
			require.NoError(c.tb, n.disk.RemoveAll("index/entries.journal"))
			n.start()
		}
	}
	atSecondPage := func(do func(*cluster)) func(*cluster) {
		return func(c *cluster) {
			var pages atomic.Int64
			once := sync.OnceFunc(func() { go do(c) })
			c.traffic.onPage.Store(new(func() {
				if pages.Add(1) == 2 {
					once()
					time.Sleep(time.Second)
				}
			}))
		}
	}
	for name, meanwhile := range map[string]func(*cluster){
		"they have expired": func(c *cluster) {
			time.Sleep(time.Duration(c.net.Map.Settings.CompactionDeadline) / 4)
			time.Sleep(2 * time.Hour)
			for _, n := range c.nodes[3:] {
				require.Empty(c.tb, n.journalFiles())
			}
		},
		"they are lost":                   loseJournals,
		"they are lost between two pages": atSecondPage(loseJournals),
		"the owner crashes between two pages": atSecondPage(func(c *cluster) {
			c.nodes[1].crash()
			c.nodes[1].start()
		}),
		"their nodes crash between two pages": atSecondPage(func(c *cluster) {
			for _, n := range c.nodes[3:] {
				n.crash()
				n.start()
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			withStandby(t, nil, func(t *testing.T, c *cluster) {
				c.net.Map.Settings.CompactionDeadline = int64(8 * time.Hour)
				n := c.nodes[1]
				old := n.disk.CrashClone(vfs.CrashCloneCfg{})
				c.store(4000)
				ids, refs := c.store(4000)
				settle()
				n.stop()
				n.disk = old
				meanwhile(c)
				n.start()
				settle()
				synctest.Wait()
				c.requireCounts(16_000, 0)
				c.net.Cut.Store(true)
				c.requireFound(ids, refs)
			})
		})
	}
}

func TestThePatrolFindsWhatNobodyWasToldOf(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		c.reclaimAll() // and no drop follows
		ids := randomIDs(500)
		refs := c.register(c.pack(0, ids))
		require.NoError(t, c.nodes[0].index.Restore(t.Context(), ids, refs, false)) // at one site only
		c.net.Map.Settings.CompactionDeadline = int64(8 * time.Hour)
		time.Sleep(6*time.Hour + time.Minute)
		require.Empty(t, c.nodes[0].journalFiles(), "it has names whose deadline is long past")
		require.InDelta(t, 8000/3/2, c.nodes[0].report().IndexEntries, 8000/3/4, "it keeps its pace")
		for _, n := range c.nodes {
			n.crash()
			n.start()
			settle()
		}
		time.Sleep(13 * time.Hour)
		c.requireCounts(500, 0)
	})
}

func TestSecondCopiesAreKnownAfterAStart(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		ids, _ := c.store(100)
		second := c.register(c.pack(0, ids))
		c.nodes[0].index.Publish(t.Context(), ids, second)
		settle()
		for _, n := range c.nodes {
			n.stop()
			n.start()
		}
		settle()
		c.requireCounts(8100, 100)
		c.reclaimAll()
		for _, n := range []*node{c.nodes[0], c.nodes[3]} {
			n.index.Duplicates(t.Context())
		}
		c.requireCounts(8000, 0)
	})
}

func TestAnIndexBelowLevel4KeepsItsFormsAndThenMovesOn(t *testing.T) {
	var level atomic.Uint32
	level.Store(uint32(vault.GuardLevel))
	withStandby(t, &level, func(t *testing.T, c *cluster) {
		missAMinute := func(entries uint64) {
			c.nodes[1].crash()
			c.store(600)
			settle()
			c.traffic.reset()
			c.nodes[1].start()
			settle()
			c.requireCounts(entries, 0)
		}
		missAMinute(8600)
		require.Zero(t, c.traffic.replayed.Load())
		require.False(t, slices.ContainsFunc(c.nodes, func(n *node) bool { return len(n.journalFiles()) > 0 }))

		level.Store(uint32(vault.LineLevel))
		c.store(600)
		settle()
		missAMinute(9800)
		require.Zero(t, c.traffic.pulled.Load())
	})
}

func TestOwnersThatWereHandedTheirPartitionsTakeOtherPacksAgainOnceTheyHavePurged(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		for _, n := range c.nodes[:3] {
			n.stop()
			require.NoError(t, n.disk.RemoveAll("index"))
			n.start()
		}
		settle()
		c.requireCounts(8000, 0)
		ids := randomIDs(300)
		refs := c.register(c.pack(0, ids))
		require.NoError(t, c.nodes[0].index.Restore(t.Context(), ids, refs, true))
		c.requireCounts(8000, 0) // a pack of the other site's would have been among what they were handed
		time.Sleep(time.Hour)
		require.NoError(t, c.nodes[0].index.Restore(t.Context(), ids, refs, true))
		require.Equal(t, refs, c.nodes[0].index.Lookup(t.Context(), ids))
	})
}
