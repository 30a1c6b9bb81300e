package packs

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const smallPacks, chunksEach = 2 * leastMerged, 10

func (s stored) with(o stored) stored {
	return stored{slices.Concat(s.chunks, o.chunks), slices.Concat(s.refs, o.refs)}
}

// only returns the chunks at the places that it is told to keep.
func (s stored) only(keep func(int) bool) (kept stored) {
	for i := range s.refs {
		if keep(i) {
			kept = kept.with(s.part(i, i+1))
		}
	}
	return kept
}

// mergedAtEast stores small packs, and has east thin them and merge what is left.
func (c *cluster) mergedAtEast() (live stored) {
	var all stored
	for range smallPacks {
		all = all.with(c.store(0, chunksEach, 1000))
	}
	live = all.only(func(i int) bool { return i%3 != 1 })
	c.reclaim(live.refs...)
	time.Sleep(time.Minute)
	require.EqualValues(c, 1, c.report(0).Cell.Packs)
	return live
}

func (c *cluster) shardsAtEast() (count int) {
	for _, i := range east {
		count += len(c.nodes[i].store.List())
	}
	return count
}

func TestSmallPacksBecomeOneAndKeepTheirRefs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		live := c.mergedAtEast()
		require.Equal(t, vault.TotalShards, c.shardsAtEast())
		c.mustBeWhole(0, live, live.only(func(i int) bool { return i%7 == 0 }))
		sealed := 0
		for _, chunk := range live.chunks {
			sealed += len(chunk.Sealed)
		}
		size, err := c.nodes[1].Size(t.Context(), refset.Of(live.refs...))
		require.NoError(t, err)
		cell := c.report(0).Cell
		require.EqualValues(t, [3]int{len(live.refs), sealed, sealed}, [3]int{int(cell.Chunks), int(cell.ChunkBytes), int(size)})
		last := len(live.refs) - 1
		ids, err := c.nodes[1].Table(t.Context(), c.nodes[1].record(live.refs[last].Pack))
		require.NoError(t, err)
		require.Equal(t, live.chunks[last].ID, ids[live.refs[last].Slot])

		reads := func() (count uint64) {
			for _, i := range east {
				count += c.report(i).ShardReads
			}
			return count
		}
		before := reads()
		_, err = c.nodes[2].Read(t.Context(), live.refs, Backup)
		require.NoError(t, err)
		require.EqualValues(t, vault.DataShards, reads()-before, "the members share one read")
	})
}

func TestAMergedPackIsThinnedMergedAgainAndRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(n *testNode) { n.peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
		live := c.mergedAtEast()
		erased := live.part(20, 21)
		live = live.only(func(i int) bool { return i != 20 })
		c.reclaim(live.refs...)
		time.Sleep(time.Hour / 2)
		require.False(t, bytes.Contains(c.eastDisks(), erased.chunks[0].Sealed[:32]), "not in its old shard either")
		ref, _ := c.index[0].dropped.Load(erased.chunks[0].ID)
		require.Equal(t, erased.refs[0], ref)

		first := c.nodes[0].located(live.refs[0].Pack).PackID()
		live = live.only(func(i int) bool { return i < 9 || i > 50 })
		for range leastMerged {
			live = live.with(c.store(0, chunksEach, 1000))
		}
		c.reclaim(live.refs...)
		time.Sleep(time.Minute)
		require.Nil(t, c.nodes[0].record(first))
		require.Equal(t, vault.TotalShards, c.shardsAtEast())
		c.mustBeWhole(0, live)

		c.reclaim()
		require.NoError(t, c.nodes[0].Compact(t.Context()))
		require.Empty(t, c.eastDisks())
		state, release := c.nodes[0].log.Snapshot()
		defer release()
		totals := packdir.Sum(state)
		require.Zero(t, totals.Packs+totals.Chunks+totals.ChunkBytes)
		for k := range state.Scan([]byte("p"), []byte("q")) {
			require.Len(t, k, 2, "only counters are left")
		}
	})
}

func TestAMergedPackIsRepairedThoughTheTwinHasNotMerged(t *testing.T) {
	for name, harm := range map[string]func(*cluster, stored){
		"from its cell": func(c *cluster, s stored) { c.net.Cut.Store(true); c.nodes[slices.Max(c.holders(0, s))].halt() },
		"from the twin": func(c *cluster, _ stored) { c.wipe(east...) },
		"from the pieces of both": func(c *cluster, s stored) {
			for _, n := range c.nodes[cellNodes:] {
				n.halt()
			}
			c.wipe(c.holders(0, s)[:4]...)
			for i, n := range c.nodes[cellNodes:] {
				store, err := shard.OpenStore(shard.StoreConfig{FS: n.disk, Dir: n.dir})
				require.NoError(c, err)
				store.Remove(slices.DeleteFunc(store.List(), func(h shard.Held) bool { return h.Index < 2 }))
				_, err = store.Compact(c.Context(), nil, shard.Squeeze)
				require.NoError(c, errors.Join(err, store.Close()))
				c.start(cellNodes + i)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1)
				live := c.mergedAtEast()
				harm(c, live)
				time.Sleep(time.Minute)
				c.mustBeWhole(0, live)
			})
		})
	}
}

func TestR8_TheTwinIsRefilledFromAMergedPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		live := c.mergedAtEast()
		c.wipe(8, 9, 10, 11, 12, 13, 14, 15)
		time.Sleep(time.Minute)
		c.net.Cut.Store(true)
		c.mustBeWhole(cellNodes, live)
	})
}

func TestALossInAMergedPackIsKnownOfItsMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		live := c.mergedAtEast()
		c.wipe(append(east, 8, 9, 10, 11, 12, 13, 14, 15)...)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.report(0).Cell.LostPacks)
		state, release := c.nodes[0].log.Snapshot()
		defer release()
		require.True(t, packdir.ReachesLoss(state, refset.Of(live.refs[50]).Encode()))
		c.reclaim()
		time.Sleep(time.Minute)
		require.Zero(t, c.report(0).Cell.LostPacks)
	})
}

func TestWrongBytesInAMergedPackAreMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		live := c.mergedAtEast()
		ref, wrong := live.refs[30], randomChunks(1, 1000)
		request := &MendRequest{Pack: ref.Pack[:], Slots: refset.Slots(nil).With(ref.Slot).Append(nil), Sum: pack.Sum(0, wrong)}
		request.Ids, request.Sealed = flatten(wrong)
		_, err := c.nodes[0].serveMend(t.Context(), nil, request)
		require.NoError(t, err)
		c.mustRead(0, stored{wrong, live.refs[30:31]})
		bad, _, err := c.nodes[0].Mend(t.Context(), []vault.Pointer{{Ref: ref}}, func(_ *vault.Pointer, sealed []byte) bool {
			return bytes.Equal(sealed, live.chunks[30].Sealed)
		})
		require.NoError(t, err)
		require.Empty(t, bad)
		c.mustBeWhole(0, live)
	})
}
