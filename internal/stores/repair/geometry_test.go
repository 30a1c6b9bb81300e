package repair_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// These tests have cells of twelve nodes, so the twin's first node is number twelve.
const (
	wideCell, wideWest = 12, 12

	wide pack.Geometry = 8
)

// mixed includes 7+2, whose pieces of an ID need padding.
var mixed = []pack.Geometry{pack.Narrow, 7, wide}

var wideEast = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

func inWideCells(t *testing.T, test func(*testing.T, *packstest.Cluster), options ...func(*packstest.Node)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, packstest.NewSized(t, 1, wideCell, options...)) })
}

// storeAs stores one pack in the cells of the given nodes.
func storeAs(c *packstest.Cluster, g pack.Geometry, chunks []pack.Chunk, vias ...int) packstest.Stored {
	s, id := packstest.Stored{Chunks: chunks}, vault.NewPackID(0, time.Now().UnixMilli(), rand.Uint64())
	for slot := range chunks {
		s.Refs = append(s.Refs, vault.Ref{Pack: id, Slot: uint16(slot)})
	}
	for _, via := range vias {
		_, err := c.Nodes[via].StoreHere(c.Context(), id, g, chunks, pack.Sum(0, chunks))
		require.NoError(c, err)
	}
	return s
}

func storeWide(c *packstest.Cluster) packstest.Stored {
	return storeAs(c, wide, packstest.RandomChunks(10, 2000), 0, wideWest)
}

// storeMixed stores so many packs of each geometry, in turn.
func storeMixed(c *packstest.Cluster, each int, vias ...int) (all packstest.Stored) {
	for range each {
		for _, g := range mixed {
			all = all.With(storeAs(c, g, packstest.RandomChunks(10, 2000), vias...))
		}
	}
	return all
}

func geometries(c *packstest.Cluster, via int, s packstest.Stored) (all []pack.Geometry) {
	for _, ref := range s.Refs {
		all = append(all, c.Nodes[via].Located(ref.Pack).Stripe.Geometry())
	}
	return all
}

func haltWest(c *packstest.Cluster) {
	for _, n := range c.Nodes[wideWest:] {
		n.Halt()
	}
}

// otherHolders leaves out the leader of the cell.
func otherHolders(c *packstest.Cluster, s packstest.Stored) []int {
	return slices.DeleteFunc(c.Holders(0, s), func(i int) bool { return i == 0 })
}

func TestMixedGeometriesAreReadAndRepairedWithTwoNodesDown(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		first := storeWide(c)
		all := first.With(storeMixed(c, 8, 0, wideWest))
		haltWest(c)
		halt(c, otherHolders(c, first)[:2]...)
		c.MustRead(0, all)
		require.Empty(t, c.Nodes[0].Unreadable(t.Context(), refset.Of(all.Refs...)))
		require.EqualValues(t, 2, c.Report(0).Cell.WorstMissingShards)
		time.Sleep(repair.DeadGrace + 3*repair.AuditTick)
		c.MustBeWhole(0, all)
	})
}

func TestR19_SevenPiecesOfAWidePackDoNotCountAsReadable(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s := storeWide(c)
		halt(c, otherHolders(c, s)[:3]...)
		require.Equal(t, refset.Of(s.Refs...), c.Nodes[0].Unreadable(t.Context(), refset.Of(s.Refs...)))
	})
}

func TestMixedGeometriesAreRepairedFromTheTwin(t *testing.T) {
	inWideCells(t, func(_ *testing.T, c *packstest.Cluster) {
		all := storeMixed(c, 4, 0, wideWest)
		c.Wipe(wideEast[:9]...)
		neverLost(c, 0, 30*time.Second)
		haltWest(c)
		c.MustBeWhole(0, all)
	})
}

func TestR21_TheSitesPoolEightPiecesOfAWidePackAndMissItWithSeven(t *testing.T) {
	for _, left := range []int{8, 7} {
		inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
			s := storeWide(c)
			// East keeps shards 0 to 3, and west the next ones.
			east, west := c.Holders(0, s), c.Holders(wideWest, s)
			c.Wipe(slices.Concat(east[4:], west[:4], west[left:])...)
			time.Sleep(time.Minute)
			for _, via := range []int{0, wideWest} {
				if p := c.Nodes[via].Record(s.Refs[0].Pack); left < wide.Data() {
					require.Equal(t, p.AllSlots(), p.MissingSlots())
				} else {
					c.MustBeWhole(via, s)
				}
			}
		})
	}
}

func TestRotInMixedGeometriesIsScrubbedAway(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s := storeWide(c)
		all, rotten := s.With(storeMixed(c, 2, 0, wideWest)), c.Holders(0, s)[wide.Data():] // no read would find these
		haltWest(c)
		c.Files(func(raw []byte) []byte {
			for at := 1000; at < len(raw); at += 1000 {
				raw[at] ^= 1
			}
			return raw
		}, rotten...)
		for _, i := range rotten { // a node scrubs when it starts
			c.Nodes[i].Halt()
			c.Start(i)
		}
		time.Sleep(time.Minute)
		c.MustBeWhole(0, all)
		lost, suspect, err := c.Nodes[0].Repair.Verify(t.Context(), refset.Of(all.Refs...), true)
		require.NoError(t, err)
		require.Empty(t, lost)
		require.Empty(t, suspect)
	})
}

func TestWrongBytesInAWidePackAreFoundAndMended(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s, via := storeWide(c), c.Nodes[0]
		ref, other := s.Refs[2], pack.Chunk{ID: s.Chunks[2].ID, Sealed: make([]byte, len(s.Chunks[2].Sealed))}
		wrong := wide.Split(nil, ref.Pack, refset.Slots(nil).With(ref.Slot), []pack.Chunk{other})
		require.NoError(t, via.Cell().Patch(t.Context(), via.Record(ref.Pack).Stripe.Nodes[:1], wrong, via.Log.Applied()))
		_, suspect, err := via.Repair.Verify(t.Context(), refset.Of(s.Refs...), true)
		require.NoError(t, err)
		require.Equal(t, refset.Of(ref), suspect)
		bad, _, err := via.Repair.Mend(t.Context(), []vault.Pointer{{Ref: ref}}, func(_ *vault.Pointer, sealed []byte) bool {
			return bytes.Equal(sealed, s.Chunks[2].Sealed)
		})
		require.NoError(t, err)
		require.Empty(t, bad)
		c.MustBeWhole(0, s)
	})
}

func TestDeadChunksOfMixedGeometriesLeaveEveryDisk(t *testing.T) {
	// One dead chunk in ten is wiped where it lies, and nine in ten are worth a rewrite.
	for _, deadInTen := range []int{1, 9} {
		inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
			all := storeMixed(c, 2, 0, wideWest)
			dead := all.Only(func(i int) bool { return i%10 < deadInTen })
			live := all.Only(func(i int) bool { return i%10 >= deadInTen })
			onDisk := func(chunk pack.Chunk) (found bool) {
				c.Files(func(raw []byte) []byte { found = found || bytes.Contains(raw, chunk.Sealed[:32]); return nil }, wideEast...)
				return found
			}
			require.True(t, onDisk(dead.Chunks[len(dead.Chunks)-1]))
			c.Reclaim(live.Refs...)
			time.Sleep(time.Hour / 2)
			for i, chunk := range dead.Chunks {
				require.False(t, onDisk(chunk))
				ref, _ := c.Index[0].Dropped.Load(chunk.ID)
				require.Equal(t, dead.Refs[i], ref)
			}
			c.MustBeWhole(0, live)
		}, func(n *packstest.Node) { n.Peer.Map().Settings.CompactionDeadline = int64(time.Hour) })
	}
}

func TestMergingAndARefillKeepEachChunksGeometry(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		live := storeMixed(c, repair.LeastMerged, 0).Only(func(i int) bool { return i%3 != 1 })
		before := geometries(c, 0, live)
		c.Reclaim(live.Refs...)
		time.Sleep(time.Minute)
		require.EqualValues(t, len(mixed), c.Report(0).Cell.Packs)
		require.Equal(t, before, geometries(c, 0, live))
		c.MustBeWhole(0, live)

		unmerged := storeMixed(c, 1, 0)
		all := live.With(unmerged)
		for id := range refset.Of(all.Refs...) {
			require.NoError(t, c.Nodes[wideWest].Pull(t.Context(), id))
		}
		require.Equal(t, geometries(c, 0, all), geometries(c, wideWest, all))
		halt(c, wideEast...)
		c.MustBeWhole(wideWest, all)
	})
}

func TestARevivedPackKeepsItsGeometry(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		all := storeMixed(c, repair.LeastMerged, 0, wideWest)
		c.Reclaim(all.Only(func(i int) bool { return i%10 > 0 }).Refs...)
		time.Sleep(time.Minute)
		for id, slots := range refset.Of(all.Refs...) {
			require.NoError(t, c.Nodes[0].Account(t.Context(), id, slots))
		}
		time.Sleep(repair.AuditTick)
		require.Equal(t, geometries(c, wideWest, all), geometries(c, 0, all))
		c.MustBeWhole(0, all)
	})
}

func withSmallWestDisks(count uint32) func(*packstest.Node) {
	return func(n *packstest.Node) {
		if self := n.Peer.Self(); self.Site == 1 && self.Id%wideCell < count {
			n.Capacity = 256 << 10
		}
	}
}

func TestAWideCopyThatFitsOnlyNarrowLeavesNoOtherShard(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		chunks, west := packstest.RandomChunks(16, 512<<10), c.Nodes[wideWest]
		s := storeAs(c, wide, chunks, 0)
		require.NoError(t, west.Pull(t.Context(), s.Refs[0].Pack))
		shards := 0
		for _, n := range c.Nodes[wideWest:] {
			shards += len(n.Disk().List())
		}
		require.Equal(t, pack.Narrow.Shards(), shards)
		c.MustRead(wideWest, s)
		require.NoError(t, west.Pull(t.Context(), storeAs(c, pack.Narrow, chunks, 0).Refs[0].Pack))
	}, withSmallWestDisks(3))
}

func TestAWideCopyThatDoesNotFitLeavesNoShard(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s := storeAs(c, wide, packstest.RandomChunks(16, 512<<10), 0)
		require.ErrorIs(t, c.Nodes[wideWest].Pull(t.Context(), s.Refs[0].Pack), vault.Full)
		for _, n := range c.Nodes[wideWest:] {
			require.Zero(t, n.Disk().Space().Used)
		}
	}, withSmallWestDisks(7))
}

func TestACrowdedNodeMovesShardsOfWidePacks(t *testing.T) {
	const empty = wideCell - 1
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		halt(c, empty)
		var all packstest.Stored
		for !slices.ContainsFunc(c.Nodes[:empty], (*packstest.Node).SpaceIsLow) {
			all = all.With(storeAs(c, wide, packstest.RandomChunks(8, 128<<10), 0))
		}
		c.Start(empty)
		time.Sleep(time.Hour)
		require.NotEmpty(t, c.Nodes[empty].Disk().List())
		c.MustBeWhole(0, all)
	}, func(n *packstest.Node) { n.Capacity = smallDisk })
}

func TestAShardThatDisagreesWithItsRecordIsNotRead(t *testing.T) {
	inWideCells(t, func(t *testing.T, c *packstest.Cluster) {
		s := storeWide(c)
		p, first := c.Nodes[0].Record(s.Refs[0].Pack), c.Nodes[c.Holders(0, s)[0]]
		narrow := pack.Narrow.Split(nil, p.PackID(), p.AllSlots(), s.Chunks)[0]
		require.NoError(t, first.Disk().Put(t.Context(), narrow, first.Log.Applied(), false))
		haltWest(c)
		c.MustRead(0, s)
	})
}
