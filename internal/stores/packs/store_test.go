package packs

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestChunksReadBackFromEitherSiteAndAnyCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 2)
		for _, shape := range [][2]int{{1, 0}, {1, 3}, {50, 1000}, {5000, 10}, {200, 64 << 10}} {
			s := c.store(1, shape[0], shape[1])
			s.refs, s.chunks = append(s.refs, s.refs[0]), append(s.chunks, s.chunks[0])
			slices.Reverse(s.refs)
			slices.Reverse(s.chunks)
			for _, via := range []int{0, cellNodes, 2 * cellNodes, 3 * cellNodes} {
				c.mustRead(via, s)
			}
		}
	})
}

func TestTwoNodesDownStopNeitherWritesNorReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		before := c.store(0, 100, 1000)
		c.nodes[3].halt()
		defer c.nodes[4].hang()()
		for range 10 {
			s := c.store(0, 10, 1000)
			require.ElementsMatch(t, []uint32{1, 2, 3, 6, 7, 8}, c.nodes[0].record(s.refs[0].Pack).Stripe.Nodes)
			c.mustRead(1, s)
		}
		c.mustRead(2, before)
	})
}

func TestSmallAppendsSharePacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		resume := c.nodes[cellNodes].hang()
		var all []*Pending
		packs := map[vault.PackID]bool{}
		for range 200 {
			pending, err := c.nodes[0].Append(randomChunks(2, 100))
			require.NoError(t, err)
			all, packs[pending.Refs[0].Pack] = append(all, pending), true
			synctest.Wait()
		}
		require.Len(t, packs, 2, "the first leaves at once, and the rest join the second")
		resume()
		for _, pending := range all {
			_, err := pending.Wait(t.Context())
			require.NoError(t, err)
		}
	})
}

func TestNothingIsSavedWithoutBothSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		before := c.store(0, 5, 100)
		c.net.Cut.Store(true)
		start := time.Now()
		_, err := c.tryStore(0, randomChunks(5, 100))
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
		require.Less(t, time.Since(start), 2*time.Second)
		c.mustRead(0, before)
		c.mustRead(cellNodes, before)
	})
}

func TestAnOutageIsNeverTakenForLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		s := c.store(0, 5, 100)
		for _, i := range c.holders(0, s)[:3] {
			c.nodes[i].halt()
		}
		via := c.holders(0, s)[5]
		_, err := c.nodes[via].Read(t.Context(), s.refs, Restore)
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
		_, _, err = c.nodes[via].Verify(t.Context(), refset.Of(s.refs...), true)
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
		_, err = c.tryStore(via, s.chunks)
		require.Equal(t, vault.Unavailable, vault.KindOf(err), "five nodes cannot give full redundancy")
	})
}

func TestPowerLossEverywhereKeepsWhatWasSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		small, large := c.store(0, 5, 100), c.store(9, 40, 32<<10)
		c.net.Cut.Store(true)
		for _, n := range c.nodes {
			disk := n.disk.(*disktest.Disk).CrashClone(vfs.CrashCloneCfg{})
			n.halt()
			n.disk = disk
		}
		for i := range c.nodes {
			c.start(i)
		}
		c.mustBeWhole(0, small, large)
		c.mustBeWhole(cellNodes, small, large)
	})
}

func TestShardsSpreadOverRacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(n *testNode) { n.peer.Self().Rack = string("aaaabbcc"[(n.peer.Self().Id-1)%cellNodes]) })
		for range 20 {
			require.Subset(t, c.holders(0, c.store(0, 1, 10)), []int{4, 5, 6, 7})
		}
	})
}

func TestTooMuchAtOnceIsPushedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		require.True(t, c.nodes[0].sending.TryAcquire(maxFlushBytes-100))
		_, err := c.tryStore(0, randomChunks(1, 1000))
		require.ErrorIs(t, err, vault.Busy)
		c.nodes[0].sending.Release(maxFlushBytes - 100)
		c.store(0, 1, 1000)
		require.True(t, c.nodes[0].sending.TryAcquire(maxFlushBytes), "a finished append gives all its room back")
	})
}

func TestReadsGoInOrderOfPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		admitted := make(chan Priority, 100)
		hold := map[Priority]chan struct{}{}
		for _, priority := range []Priority{Background, Backup, Restore, Critical} {
			release := make(chan struct{})
			hold[priority] = release
			for range 20 {
				go func() {
					leave, err := g.enter(t.Context(), priority, mostCost)
					assert.NoError(t, err)
					admitted <- priority
					<-release
					leave()
				}()
			}
			synctest.Wait()
			require.Equal(t, gateRoom, g.running[priority], "lower priorities do not hold it up")
		}
		close(hold[Restore])
		close(hold[Backup])
		for range 10 {
			hold[Background] <- struct{}{}
			synctest.Wait()
		}
		require.Equal(t, mostCost, g.running[Background], "one at a time while critical reads go on")
		close(hold[Critical])
		close(hold[Background])
		synctest.Wait()
		require.Len(t, admitted, 80)
	})
}

func TestPacksThatAreReadAgainComeFromTheCacheForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		small, large := c.store(0, 50, 1000), c.store(0, 50, 32<<10)
		for _, s := range []stored{small.part(0, 1), small.part(1, 2), large.part(0, 5), large.part(5, 10), large.part(5, 10)} {
			c.mustRead(0, s)
		}
		for _, n := range c.nodes[1:] {
			n.halt()
		}
		c.mustRead(0, small)
		c.mustRead(0, large.part(5, 10))
		_, err := c.nodes[0].Read(t.Context(), large.refs[:5], Restore)
		require.ErrorIs(t, err, vault.Unavailable, "read once, so not kept")
		time.Sleep(cacheLife)
		_, err = c.nodes[0].Read(t.Context(), small.refs, Restore)
		require.ErrorIs(t, err, vault.Unavailable)
	})
}

func TestCacheIsBounded(t *testing.T) {
	var c cache
	chunk := make([]byte, 1<<20)
	for i := range uint64(1000) {
		id := vault.NewPackID(0, 1, i%300)
		c.note(id, refset.Slots{1})
		c.keep(id, map[uint16][]byte{0: chunk})
	}
	require.InDelta(t, cacheBytes>>20, c.packs.Len(), 2)
	require.LessOrEqual(t, c.bytes, int64(cacheBytes))
}

func TestR1_ChunksThatChangeAfterTheirCheckAreNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1)
		defer c.nodes[cellNodes].hang()()
		_, err := c.nodes[0].Append(randomChunks(1, 100))
		require.NoError(t, err)
		synctest.Wait() // the next pack now waits out the gap
		chunks := randomChunks(3, 100)
		pending, err := c.nodes[0].Append(chunks)
		require.NoError(t, err)
		c.nodes[0].shared.mu.Lock() // orders the change before the flush
		chunks[1].Sealed[7] ^= 1
		c.nodes[0].shared.mu.Unlock()
		_, err = pending.Wait(t.Context())
		require.ErrorContains(t, err, "changed in memory")
		require.Nil(t, c.nodes[0].record(pending.Refs[0].Pack))
	})
}
