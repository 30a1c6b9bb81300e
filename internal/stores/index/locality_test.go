package index_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// storeMachine stores 16 packs of 128 chunks.
func (c *cluster) storeMachine() (ids []vault.ChunkID, refs []vault.Ref) {
	for range 16 {
		some, at := c.store(128)
		ids, refs = append(ids, some...), append(refs, at...)
	}
	settle()
	return ids, refs
}

// query asks in order, requires the answers of a plain lookup, and returns how many entries and tables that read.
func (c *cluster) query(ids []vault.ChunkID) (entries, tables int) {
	c.tb.Helper()
	asker, before, after := c.nodes[7].index, &api.NodeReport{}, &api.NodeReport{}
	want, tablesBefore := asker.Lookup(c.tb.Context(), ids), c.tablesRead.Load()
	asker.Report(before)
	require.Equal(c.tb, want, asker.LookupInOrder(c.tb.Context(), ids))
	asker.Report(after)
	return int(after.IndexLookups - before.IndexLookups), int(c.tablesRead.Load() - tablesBefore)
}

func TestALikeMachineReadsOneEntryForEachPack(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, _ := c.storeMachine()
		for _, n := range c.nodes {
			n.stop()
			n.start()
		}
		settle()
		entries, tables := c.query(ids[50:2000])
		require.LessOrEqual(t, entries, 20)
		require.LessOrEqual(t, tables, 18)
	})
}

func TestChunksOutOfOrderAreAllFoundAndCostFewTables(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, _ := c.storeMachine()
		ids = append(ids, randomIDs(500)...)
		rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		_, tables := c.query(ids[:100])
		require.LessOrEqual(t, tables, 6)
		for _, size := range []int{0, 1, 16, 17, len(ids)} {
			c.query(slices.Concat(ids[:size], ids[:size/2]))
		}
	})
}

func TestATableNeverNamesACopyThatLostItsRace(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		first, _ := c.store(40)
		for _, ids := range [][]vault.ChunkID{slices.Concat(randomIDs(100), first), slices.Concat(first, randomIDs(100))} {
			c.nodes[3].index.Publish(t.Context(), ids, c.register(c.pack(1, ids)))
			settle()
			c.query(ids)
		}
		// Two uploads share a pack, and only the second loses.
		ids := slices.Concat(randomIDs(100), first)
		refs := c.register(c.pack(1, ids))
		c.nodes[3].index.Publish(t.Context(), ids[:100], refs[:100])
		c.nodes[3].index.Publish(t.Context(), ids[100:], refs[100:])
		settle()
		entries, _ := c.query(ids)
		require.Less(t, entries, 10)
	})
}

func TestATableNeverNamesACopyThatCleanupHasListed(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, second := c.store(128)
		c.nodes[0].index.Replace(t.Context(), ids[:10], second[:10], c.register(c.pack(1, ids[:10])))
		c.eachLog(0, func(log rsm.Log) {
			for _, part := range packdir.List_DUPLICATE.Listings(refset.Of(second[:10]...), 0, math.MaxUint16) {
				_, err := (&packdir.Command{Listing: part}).Propose(t.Context(), log)
				require.NoError(t, err)
			}
		})
		settle()
		entries, _ := c.query(ids)
		require.Equal(t, 11, entries)
	})
}

func TestAQueryNeedsNoTable(t *testing.T) {
	simulate(t, func(_ *testing.T, c *cluster) {
		ids, _ := c.storeMachine()
		for _, n := range c.nodes[:3] { // the packs' cell
			n.Down.Store(true)
		}
		c.query(ids)
	})
}
