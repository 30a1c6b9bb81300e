package repair_test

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
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

const smallPacks, chunksEach = 2 * repair.LeastMerged, 10

// mergedAtEast stores small packs, and has east thin them and merge what is left.
func mergedAtEast(c *packstest.Cluster) (live packstest.Stored) {
	var all packstest.Stored
	for range smallPacks {
		all = all.With(c.Store(0, chunksEach, 1000))
	}
	live = all.Only(func(i int) bool { return i%3 != 1 })
	c.Reclaim(live.Refs...)
	time.Sleep(time.Minute)
	require.EqualValues(c, 1, c.Report(0).Cell.Packs)
	return live
}

func shardsAtEast(c *packstest.Cluster) (count int) {
	for _, i := range packstest.East {
		count += len(c.Nodes[i].Disk().List())
	}
	return count
}

func TestSmallPacksBecomeOneAndKeepTheirRefs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		require.Equal(t, vault.PackShards, shardsAtEast(c))
		c.MustBeWhole(0, live, live.Only(func(i int) bool { return i%7 == 0 }))
		sealed := 0
		for _, chunk := range live.Chunks {
			sealed += len(chunk.Sealed)
		}
		size, err := c.Nodes[1].Size(t.Context(), refset.Of(live.Refs...))
		require.NoError(t, err)
		cell := c.Report(0).Cell
		require.EqualValues(t, [3]int{len(live.Refs), sealed, sealed}, [3]int{int(cell.Chunks), int(cell.ChunkBytes), int(size)})
		last := len(live.Refs) - 1
		ids, err := c.Nodes[1].Table(t.Context(), c.Nodes[1].Record(live.Refs[last].Pack))
		require.NoError(t, err)
		require.Equal(t, live.Chunks[last].ID, ids[live.Refs[last].Slot])

		reads := func() (count uint64) {
			for _, i := range packstest.East {
				count += c.Report(i).ShardReads
			}
			return count
		}
		before := reads()
		_, err = c.Nodes[2].Read(t.Context(), live.Refs, packs.Backup)
		require.NoError(t, err)
		require.EqualValues(t, vault.PackDataShards, reads()-before, "the members share one read")
	})
}

func TestSmallPacksAreMergedOnlyWhileTheMeanIsLow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const full, small = 8, 4
		c := packstest.New(t, 1)
		store := func(many, count int) (all packstest.Stored) {
			for range many {
				all = all.With(c.Store(0, count, 4))
			}
			return all
		}
		large, rest := store(full, vault.MaxSlots), store(small, vault.MaxSlots/6).With(store(repair.LeastMerged, 1))
		c.Reclaim(large.With(rest).Refs...)
		time.Sleep(time.Minute)
		require.EqualValues(t, full+small+1, c.Report(0).Cell.Packs, "only the tiny ones")
		c.Reclaim(rest.Refs...)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.Report(0).Cell.Packs)
		c.MustBeWhole(0, rest)
	})
}

func TestAMergedPackIsThinnedMergedAgainAndRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
		live := mergedAtEast(c)
		erased := live.Part(20, 21)
		live = live.Only(func(i int) bool { return i != 20 })
		c.Reclaim(live.Refs...)
		time.Sleep(time.Hour / 2)
		require.False(t, bytes.Contains(c.EastDisks(), erased.Chunks[0].Sealed[:32]), "not in its old shard either")
		ref, _ := c.Index[0].Dropped.Load(erased.Chunks[0].ID)
		require.Equal(t, erased.Refs[0], ref)

		first := c.Nodes[0].Located(live.Refs[0].Pack).PackID()
		live = live.Only(func(i int) bool { return i < 9 || i > 50 })
		for range repair.LeastMerged {
			live = live.With(c.Store(0, chunksEach, 1000))
		}
		c.Reclaim(live.Refs...)
		time.Sleep(time.Minute)
		require.Nil(t, c.Nodes[0].Record(first))
		require.Equal(t, vault.PackShards, shardsAtEast(c))
		c.MustBeWhole(0, live)

		c.Reclaim()
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		require.Empty(t, c.EastDisks())
		state, release := c.Nodes[0].Log.Snapshot()
		defer release()
		totals := packdir.Sum(state)
		require.Zero(t, totals.Packs+totals.Chunks+totals.ChunkBytes)
		for k := range state.Scan([]byte("p"), []byte("q")) {
			require.Len(t, k, 2, "only counters are left")
		}
	})
}

func TestAMergedPackIsRepairedThoughTheTwinHasNotMerged(t *testing.T) {
	for name, harm := range map[string]func(*packstest.Cluster, packstest.Stored){
		"from its cell": func(c *packstest.Cluster, s packstest.Stored) {
			c.Net.Cut.Store(true)
			c.Nodes[slices.Max(c.Holders(0, s))].Halt()
		},
		"from the twin": func(c *packstest.Cluster, _ packstest.Stored) { c.Wipe(packstest.East...) },
		"from the pieces of both": func(c *packstest.Cluster, s packstest.Stored) {
			for _, n := range c.Nodes[packstest.CellNodes:] {
				n.Halt()
			}
			c.Wipe(c.Holders(0, s)[:4]...)
			for i, n := range c.Nodes[packstest.CellNodes:] {
				store, err := shard.OpenStore(shard.StoreConfig{FS: n.FS, Dir: n.Dir})
				require.NoError(c, err)
				store.Remove(slices.DeleteFunc(store.List(), func(h shard.Held) bool { return h.Index < 2 }))
				_, err = store.Compact(c.Context(), nil, shard.Squeeze)
				require.NoError(c, errors.Join(err, store.Close()))
				c.Start(packstest.CellNodes + i)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := packstest.New(t, 1)
				live := mergedAtEast(c)
				harm(c, live)
				time.Sleep(time.Minute)
				c.MustBeWhole(0, live)
			})
		})
	}
}

func TestR8_TheTwinIsRefilledFromAMergedPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		c.Wipe(8, 9, 10, 11, 12, 13, 14, 15)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		c.MustBeWhole(packstest.CellNodes, live)
	})
}

func TestALossInAMergedPackIsKnownOfItsMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		c.Wipe(append(packstest.East, 8, 9, 10, 11, 12, 13, 14, 15)...)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.Report(0).Cell.LostPacks)
		state, release := c.Nodes[0].Log.Snapshot()
		defer release()
		require.True(t, packdir.ReachesLoss(state, refset.Of(live.Refs[50]).Encode()))
		c.Reclaim()
		time.Sleep(time.Minute)
		require.Zero(t, c.Report(0).Cell.LostPacks)
	})
}

func TestWrongBytesInAMergedPackAreMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		ref, wrong := live.Refs[30], packstest.RandomChunks(1, 1000)
		request := &repair.MendRequest{Pack: ref.Pack[:], Slots: refset.Slots(nil).With(ref.Slot).Append(nil), Sum: pack.Sum(0, wrong)}
		request.Ids, request.Sealed = packs.Flatten(wrong)
		_, err := c.Nodes[0].Repair.ServeMend(t.Context(), nil, request)
		require.NoError(t, err)
		c.MustRead(0, packstest.Stored{Chunks: wrong, Refs: live.Refs[30:31]})
		bad, _, err := c.Nodes[0].Repair.Mend(t.Context(), []vault.Pointer{{Ref: ref}}, func(_ *vault.Pointer, sealed []byte) bool {
			return bytes.Equal(sealed, live.Chunks[30].Sealed)
		})
		require.NoError(t, err)
		require.Empty(t, bad)
		c.MustBeWhole(0, live)
	})
}

func TestTheHoldersOfAMergedPackGiveTheirPiecesOfItsMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c).Only(func(i int) bool { return i%4 != 0 })
		refs := slices.SortedFunc(slices.Values(live.Refs), vault.Ref.Compare)
		found, err := c.Nodes[0].ReadPart(t.Context(), api.ReadPart_HOLDERS_ONLY, refs, packs.Restore)
		require.NoError(t, err)
		chunks := make([][]byte, len(refs))
		for _, holder := range found.Head.Holders[0].Nodes[:vault.PackDataShards] {
			reply, err := c.Nodes[holder-1].ReadPart(t.Context(), api.ReadPart_OWN_PIECES, refs, packs.Restore)
			require.NoError(t, err)
			pieces := bytes.NewBuffer(slices.Concat(reply.Sealed...))
			for i, length := range reply.Head.Lengths {
				chunks[i] = append(chunks[i], pieces.Next(pack.Narrow.PieceBytes(int(length)))...)
				chunks[i] = chunks[i][:min(len(chunks[i]), int(length))]
			}
		}
		for i, ref := range refs {
			require.Equal(t, live.Chunks[slices.Index(live.Refs, ref)].Sealed, chunks[i])
		}
		_, err = c.Nodes[0].ReadPart(t.Context(), api.ReadPart_OWN_PIECES, append(refs, refs[0]), packs.Restore)
		require.ErrorIs(t, err, vault.Invalid)
	})
}
