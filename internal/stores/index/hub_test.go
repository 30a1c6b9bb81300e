package index_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/index"
)

type watched struct {
	wire.Caller
	see func(method string, request wire.Message)
}

func (w watched) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	w.see(method.Name, request)
	return w.Caller.Call(ctx, method, request, reply)
}

func (c *cluster) watch(see func(from, to *node, method string, request wire.Message)) {
	c.onCall.Store(&see)
}

// race has the publishers offer the same chunks, and both sites look them up before any offer has crossed the link.
func (c *cluster) race(publishers ...int) (found [][]vault.Ref, winners []vault.Ref) {
	ids, link := randomIDs(200), make(chan struct{})
	c.watch(func(from, to *node, _ string, request wire.Message) {
		if from.Self().Site != to.Self().Site && index.IsOffer(request) {
			<-link
		}
	})
	won := make([][]vault.Ref, len(publishers))
	var all sync.WaitGroup
	for i, n := range publishers {
		all.Go(func() { won[i] = c.nodes[n].index.Publish(c.tb.Context(), ids, c.pack(0, ids)) })
	}
	synctest.Wait()
	found = [][]vault.Ref{c.nodes[1].index.Lookup(c.tb.Context(), ids), c.nodes[4].index.Lookup(c.tb.Context(), ids)}
	close(link)
	all.Wait()
	for i := range won {
		require.Equal(c.tb, won[0], won[i])
	}
	require.Equal(c.tb, won[0], c.nodes[2].index.Publish(c.tb.Context(), ids, c.pack(0, ids)))
	return found, won[0]
}

func TestALookupDuringARaceNeverNamesTheLoser(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		found, winners := c.race(0, 3)
		require.Equal(t, [][]vault.Ref{winners, winners}, found)
	})
}

func TestALookupNeverNamesARefThatHasYetToReachTheOtherSite(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		found, winners := c.race(0)
		none := make([]vault.Ref, len(winners))
		require.Equal(t, [][]vault.Ref{none, none}, found)
	})
}

func TestRacersAgreeHoweverTheirCallsAreDelayed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.watch(func(_, _ *node, _ string, _ wire.Message) { time.Sleep(rand.N(30 * time.Millisecond)) })
		defer settle()
		for range 300 {
			ids, named := randomIDs(1), make([][2]vault.Ref, 6)
			var all sync.WaitGroup
			for i := range named {
				n := c.nodes[rand.N(len(c.nodes))]
				all.Go(func() {
					time.Sleep(rand.N(60 * time.Millisecond))
					named[i][0] = n.index.Lookup(t.Context(), ids)[0]
					named[i][1] = n.index.Publish(t.Context(), ids, c.register(c.pack(n.Self().CellID(), ids)))[0]
				})
			}
			all.Wait()
			for _, got := range named {
				require.Equal(t, named[0][1], got[1])
				require.Contains(t, []vault.Ref{{}, got[1]}, got[0])
			}
		}
	})
}

// rush publishes a small pack every 10 ms for a while, from all nodes in turn, and does not wait for the records.
func (c *cluster) rush(packs int) (ids []vault.ChunkID, refs []vault.Ref) {
	var all sync.WaitGroup
	for i := range packs {
		time.Sleep(10 * time.Millisecond)
		n, some := c.nodes[i%len(c.nodes)], randomIDs(60)
		own := c.register(c.pack(0, some))
		ids, refs = append(ids, some...), append(refs, own...)
		all.Go(func() {
			n.index.Lookup(c.tb.Context(), some)
			n.index.Publish(c.tb.Context(), some, own)
		})
	}
	all.Wait()
	synctest.Wait()
	return ids, refs
}

func TestAHubBoundsTheCallsForAPack(t *testing.T) {
	const packs = 400
	for _, cells := range []int{1, 8} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, cells, 8)
			settle() // the owners compare their shares as they start
			var calls atomic.Int64
			c.watch(func(_, _ *node, _ string, _ wire.Message) { calls.Add(1) })
			ids, _ := c.rush(packs)
			settle()
			c.requireCounts(uint64(len(ids)), 0)
			t.Logf("%d cells: %.2f calls a pack", cells, float64(calls.Load())/packs)
			require.Less(t, float64(calls.Load())/packs, map[int]float64{1: 19.5, 8: 44.5}[cells], "calling each owner takes 117 on 8 cells")
		})
	}
}

func TestRecordsThatWaitAtAHubOutliveAnyOneNode(t *testing.T) {
	for lost := range 12 {
		simulate(t, func(_ *testing.T, c *cluster) {
			ids, refs := c.rush(100)
			c.nodes[lost].crash()
			settle()
			c.requireFound(ids[len(ids)-1200:], refs[len(refs)-1200:])
			c.nodes[lost].start()
			settle()
			c.requireCounts(uint64(len(ids)), 0)
		})
	}
}

func TestRecordsThatWaitAtAHubOutliveAPowerCut(t *testing.T) {
	for name, isCut := range map[string]func(n *site.Node) bool{
		"cell 0":     func(n *site.Node) bool { return n.Site == 0 && n.Cell == 0 },
		"cell 1":     func(n *site.Node) bool { return n.Site == 0 && n.Cell == 1 },
		"a site":     func(n *site.Node) bool { return n.Site == 0 },
		"both sites": func(*site.Node) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(_ *testing.T, c *cluster) {
				ids, refs := c.rush(100)
				cut := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !isCut(n.Self()) })
				for _, step := range []func(*node){func(n *node) { n.Down.Store(true) }, (*node).crash, (*node).start} {
					for _, n := range cut {
						step(n)
					}
				}
				settle()
				c.requireCounts(uint64(len(ids)), 0)
				c.requireFound(ids, refs)
			})
		})
	}
}

func TestRecordsThatWaitAtAHubOutliveAnOrderlyStopOfAllNodes(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, refs := c.rush(100)
		for _, n := range c.nodes {
			n.Down.Store(true)
		}
		for _, n := range c.nodes {
			n.stop()
		}
		for _, n := range c.nodes {
			n.start()
		}
		settle()
		c.requireCounts(uint64(len(ids)), 0)
		c.requireFound(ids, refs)
		require.NotZero(t, c.tablesRead.Load(), "no record was waiting")
	})
}
