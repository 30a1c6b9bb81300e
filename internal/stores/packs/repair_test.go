package packs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/packdir"
)

const west = cellNodes

// neverLost fails if the site counts a lost pack at any time in the span.
func (c *cluster) neverLost(via int, span time.Duration) {
	c.Helper()
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
		require.Zero(c, c.report(via).Cell.LostPacks)
	}
}

// One site may reclaim a chunk first. If the other then loses it, no backup lacks anything.
func TestAChunkThatTheTwinHasReclaimedIsNotLost(t *testing.T) {
	for name, kept := range map[string]int{"one chunk": 49, "the whole pack": 0} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 1)
				s := c.store(0, 50, 1000)
				used, holders := s.part(0, kept), c.holders(west, s)
				c.reclaim(used.refs...)
				require.NoError(t, c.nodes[0].Compact(t.Context()))
				c.wipe(holders[:3]...)
				for range 2 {
					c.neverLost(west, 30*time.Second)
					for _, via := range holders {
						c.mustBeWhole(via, used)
						c.mustRead(via, used) // the second read takes the whole pack
					}
					c.nodes[holders[0]].halt()
					c.start(holders[0])
				}
			})
		})
	}
}

func TestAPackThatReachesTheTwinLateIsRepairedFromIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		id, chunks := vault.NewPackID(0, 1, 1), randomChunks(1, 100)
		s := stored{chunks, []vault.Ref{{Pack: id}}}
		_, err := c.nodes[0].storeHere(t.Context(), id, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		c.wipe(c.holders(0, s)[:3]...)
		c.neverLost(0, 5*time.Second)
		_, err = c.nodes[west].storeHere(t.Context(), id, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		c.neverLost(0, 15*time.Second)
		c.mustBeWhole(0, s)
	})
}

// The copy's record shows the chunk as reclaimed, which here does not mean that it is dead.
func TestR8_AChunkThatANewTwinCouldNotCopyIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		id, chunks := vault.NewPackID(0, 1, 1), randomChunks(50, 1000)
		_, err := c.nodes[0].storeHere(t.Context(), id, chunks, pack.Sum(0, chunks))
		require.NoError(t, err)
		c.rot(c.holders(0, stored{refs: []vault.Ref{{Pack: id}}})[:3]...)
		require.ErrorIs(t, c.nodes[west].Pull(t.Context(), id), vault.Damaged)
		for range 2 {
			time.Sleep(auditIdle)
			require.EqualValues(t, 1, c.report(0).Cell.LostPacks)
		}
	})
}

func TestAChunkThatTheTwinHasIsNotLostWithTheRestOfItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 50, 1000)
		used, struck := s.part(1, 50), c.holders(west, s)[:3]
		c.reclaim(used.refs...)
		_, err := (&packdir.Command{MarkLost: &packdir.MarkLost{Pack: s.refs[0].Pack[:]}}).Propose(t.Context(), c.nodes[west].peer.Log)
		require.NoError(t, err)
		c.wipe(struck...)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.report(west).Cell.LostPacks)

		c.rot(struck...)
		_, err = c.nodes[west].Read(t.Context(), used.refs, Restore)
		require.ErrorIs(t, err, vault.Unavailable)
		time.Sleep(auditIdle + time.Minute)
		c.mustRead(west, used)
	})
}
