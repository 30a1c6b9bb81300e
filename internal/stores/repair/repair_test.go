package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/stores/repair"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

// neverLost fails if the site counts a lost pack at any time in the span.
func neverLost(c *packstest.Cluster, via int, span time.Duration) {
	c.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		require.Zero(c, c.Report(via).Cell.LostPacks)
	}
}

// One site may reclaim a chunk first. If the other then loses it, no backup lacks anything.
func TestAChunkThatTheTwinHasReclaimedIsNotLost(t *testing.T) {
	for name, kept := range map[string]int{"one chunk": 49, "the whole pack": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := packstest.New(t, 1)
				s := c.Store(0, 50, 1000)
				used, holders := s.Part(0, kept), c.Holders(packstest.West, s)
				c.Reclaim(used.Refs...)
				require.NoError(t, c.Nodes[0].Repair.Compact(t.Context()))
				c.Wipe(holders[:3]...)
				for range 2 {
					neverLost(c, packstest.West, 30*time.Second)
					for _, via := range holders {
						c.MustBeWhole(via, used)
						c.MustRead(via, used) // the second read takes the whole pack
					}
					c.Nodes[holders[0]].Halt()
					c.Start(holders[0])
				}
			})
		})
	}
}

func TestAPackThatReachesTheTwinLateIsRepairedFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		id, chunks := vault.NewPackID(0, 1, 1), packstest.RandomChunks(1, 100)
		s := packstest.Stored{Chunks: chunks, Refs: []vault.Ref{{Pack: id}}}
		_, err := c.Nodes[0].StoreHere(t.Context(), id, pack.Narrow, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		c.Wipe(c.Holders(0, s)[:3]...)
		neverLost(c, 0, 5*time.Second)
		_, err = c.Nodes[packstest.West].StoreHere(t.Context(), id, pack.Narrow, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		neverLost(c, 0, 15*time.Second)
		c.MustBeWhole(0, s)
	})
}

// The copy's record shows the chunk as reclaimed, which here does not mean that it is dead.
func TestR8_AChunkThatANewTwinCouldNotCopyIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		id, chunks := vault.NewPackID(0, 1, 1), packstest.RandomChunks(50, 1000)
		_, err := c.Nodes[0].StoreHere(t.Context(), id, pack.Narrow, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		c.Rot(c.Holders(0, packstest.Stored{Refs: []vault.Ref{{Pack: id}}})[:3]...)
		require.ErrorIs(t, c.Nodes[packstest.West].Pull(t.Context(), id), vault.Damaged)
		for range 2 {
			time.Sleep(repair.AuditIdle)
			require.EqualValues(t, 1, c.Report(0).Cell.LostPacks)
		}
	})
}

func TestAChunkThatTheTwinHasIsNotLostWithTheRestOfItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 50, 1000)
		used := s.Part(1, 50)
		loseChunk(c, s, 0)
		require.EqualValues(t, 1, c.Report(packstest.West).Cell.LostPacks)

		rotChunk(c, packstest.West, s, 1, 0, 1, 2)
		away := c.Holders(0, s)[:3] // or the repair would be over before the read is
		for _, i := range away {
			c.Nodes[i].Halt()
		}
		_, err := c.Nodes[packstest.West].Read(t.Context(), used.Refs, packs.Restore)
		require.ErrorIs(t, err, vault.Unavailable)
		for _, i := range away {
			c.Start(i)
		}
		time.Sleep(repair.AuditIdle + time.Minute)
		c.MustRead(packstest.West, used)
	})
}
