package repair_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// unclaimable returns those of the chunks that the site of node via would give to no upload.
func unclaimable(c *packstest.Cluster, via int, s packstest.Stored) (refs []vault.Ref) {
	for _, ref := range s.Refs {
		if missed, _ := c.Nodes[via].Record(ref.Pack).Classify(refset.Slots(nil).With(ref.Slot)); !missed.Empty() {
			refs = append(refs, ref)
		}
	}
	return refs
}

// loseChunk spoils a chunk at both sites, and has them find that out.
func loseChunk(c *packstest.Cluster, s packstest.Stored, at int) {
	for _, via := range []int{0, packstest.West} {
		rotChunk(c, via, s, at, 0, 1, 2)
	}
	for _, via := range []int{0, packstest.West} {
		_, _, err := c.Nodes[via].Repair.Verify(c.Context(), refset.Of(s.Refs[at]), true)
		require.NoError(c, err)
	}
	time.Sleep(time.Minute)
}

func sealedBytes(s packstest.Stored) (sum uint64) {
	for _, chunk := range s.Chunks {
		sum += uint64(len(chunk.Sealed))
	}
	return sum
}

// The twin may go back to disks that keep them, and then nothing else would stop a claim.
func TestR21_NoUploadGetsDeadChunksThatRepairGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		used := s.Part(0, 15)
		c.Reclaim(used.Refs...)
		c.Wipe(c.Holders(packstest.West, s)[:3]...)
		neverLost(c, packstest.West, time.Minute)
		c.MustBeWhole(packstest.West, used)
		require.Equal(t, s.Refs[15:], unclaimable(c, packstest.West, s))
	})
}

func TestR21_ALostChunkLeavesItsNeighboursUsable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		loseChunk(c, live, 50)
		require.EqualValues(t, 1, c.Report(0).Cell.LostPacks)
		require.Equal(t, live.Refs[50:51], unclaimable(c, 0, live))
		state, release := c.Nodes[0].Log.Snapshot()
		defer release()
		require.Equal(t, refset.Of(live.Refs[50]).Encode(), packdir.List_LOST.Among(state, refset.Of(live.Refs...).Encode()).Encode())

		// The rest is repaired at once, and without the twin.
		c.Net.Cut.Store(true)
		c.Wipe(c.Holders(0, live)[4])
		time.Sleep(10 * time.Second)
		require.Zero(t, c.Report(0).Cell.DegradedPacks)
	})
}

func TestDeadChunksLeaveAShardThatLacksLostOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		loseChunk(c, s, 3)
		c.Reclaim(s.Refs[:19]...)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		require.False(t, bytes.Contains(c.EastDisks(), s.Chunks[19].Sealed[:32]))
	})
}

func TestR21_ACopyThatLacksChunksGetsThemWhenTheTwinHasThemAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		id, s := vault.NewPackID(0, 1, 1), packstest.Stored{Chunks: packstest.RandomChunks(10, 1000)}
		for slot := range uint16(10) {
			s.Refs = append(s.Refs, vault.Ref{Pack: id, Slot: slot})
		}
		_, err := c.Nodes[0].StoreHere(t.Context(), id, pack.Narrow, s.Chunks, pack.Sum(0, s.Chunks))
		require.NoError(t, err)
		rotChunk(c, 0, s, 4, 0, 1, 2)
		require.ErrorIs(t, c.Nodes[packstest.West].Pull(t.Context(), id), vault.Damaged)
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 1, c.Report(packstest.West).Cell.LostPacks)

		whole := pack.Narrow.Split(nil, id, c.Nodes[0].Record(id).AllSlots(), s.Chunks)[0]
		require.NoError(t, c.Nodes[c.Holders(0, s)[0]].Disk().Put(t.Context(), whole, c.Nodes[0].Log.Applied(), true))
		time.Sleep(time.Minute)
		c.Net.Cut.Store(true)
		for _, via := range []int{0, packstest.West} {
			c.MustBeWhole(via, s)
			require.Equal(t, sealedBytes(s), c.Report(via).Cell.ChunkBytes)
		}
	})
}

func TestAMergedPackTakesBackAChunkThatABackupReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		dead := vault.Ref{Pack: live.Refs[0].Pack, Slot: 1}
		require.NoError(t, c.Nodes[0].Repair.Account(t.Context(), refset.Of(dead)))
		sealed, err := c.Nodes[packstest.West].Read(t.Context(), []vault.Ref{dead}, 0)
		require.NoError(t, err)
		live = live.With(packstest.Stored{Chunks: []pack.Chunk{{Sealed: sealed[0]}}, Refs: []vault.Ref{dead}})
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		c.Net.Cut.Store(true)
		c.MustBeWhole(0, live)
		require.Equal(t, sealedBytes(live), c.Report(0).Cell.ChunkBytes)
	})
}

func TestChunksUnderRepairAreNotCountedAsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 20, 1000)
		kept := s.Part(0, 19)
		c.Net.Cut.Store(true)
		c.Wipe(c.Holders(0, s)[:3]...)
		_, err := c.Nodes[0].Size(t.Context(), refset.Of(kept.Refs...))
		require.ErrorIs(t, err, vault.Unavailable)
		c.Reclaim(kept.Refs...)
		time.Sleep(time.Minute)
		c.Net.Cut.Store(false)
		time.Sleep(time.Minute)
		require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
		require.Equal(t, sealedBytes(kept), c.Report(0).Cell.ChunkBytes)
	})
}

// Release 0.4.0 logged such counts.
func TestACheckMendsAWrongCountOfBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		live := mergedAtEast(c)
		p := c.Nodes[0].Record(live.Refs[0].Pack)
		_, err := (&packdir.Command{Trim: &packdir.Trim{Packs: []*packdir.Trimmed{{Pack: p.Id, Slots: p.Trimmed}}}}).Propose(t.Context(), c.Nodes[0].Peer.Log)
		require.NoError(t, err)
		merged := c.Nodes[0].Located(p.PackID())
		_, _, err = c.Nodes[0].Repair.Verify(t.Context(), refset.Of(live.Refs[0]), false)
		require.NoError(t, err)
		require.Equal(t, sealedBytes(live), c.Report(0).Cell.ChunkBytes)
		require.Equal(t, merged.Bytes+p.Bytes, c.Nodes[0].Located(p.PackID()).Bytes)
	})
}
