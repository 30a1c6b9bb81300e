package packs_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/packs"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestChunksReadBackFromEitherSiteAndAnyCell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 2)
		for _, shape := range [][2]int{{1, 0}, {1, 3}, {50, 1000}, {5000, 10}, {200, 64 << 10}} {
			s := c.Store(1, shape[0], shape[1])
			s.Refs, s.Chunks = append(s.Refs, s.Refs[0]), append(s.Chunks, s.Chunks[0])
			slices.Reverse(s.Refs)
			slices.Reverse(s.Chunks)
			for _, via := range []int{0, packstest.CellNodes, 2 * packstest.CellNodes, 3 * packstest.CellNodes} {
				c.MustRead(via, s)
			}
		}
	})
}

func TestTwoNodesDownStopNeitherWritesNorReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		before := c.Store(0, 100, 1000)
		c.Nodes[3].Halt()
		defer c.Nodes[4].Hang()()
		for range 10 {
			s := c.Store(0, 10, 1000)
			require.ElementsMatch(t, []uint32{1, 2, 3, 6, 7, 8}, c.Nodes[0].Record(s.Refs[0].Pack).Stripe.Nodes)
			c.MustRead(1, s)
		}
		c.MustRead(2, before)
	})
}

func TestSmallAppendsSharePacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		resume := c.Nodes[packstest.CellNodes].Hang()
		var all []*packs.Pending
		ids := map[vault.PackID]bool{}
		for range 200 {
			pending, err := c.Nodes[0].Append(packstest.RandomChunks(2, 100))
			require.NoError(t, err)
			all, ids[pending.Refs[0].Pack] = append(all, pending), true
			synctest.Wait()
		}
		require.Len(t, ids, 2, "the first leaves at once, and the rest join the second")
		resume()
		for _, pending := range all {
			_, err := pending.Wait(t.Context())
			require.NoError(t, err)
		}
	})
}

func TestNothingIsSavedWithoutBothSites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		before := c.Store(0, 5, 100)
		c.Net.Cut.Store(true)
		start := time.Now()
		_, err := c.TryStore(0, packstest.RandomChunks(5, 100))
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
		require.Less(t, time.Since(start), 2*time.Second)
		c.MustRead(0, before)
		c.MustRead(packstest.CellNodes, before)
	})
}

func TestAnOutageIsNeverTakenForLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		s := c.Store(0, 5, 100)
		for _, i := range c.Holders(0, s)[:3] {
			c.Nodes[i].Halt()
		}
		via := c.Holders(0, s)[5]
		_, err := c.Nodes[via].Read(t.Context(), s.Refs, packs.Restore)
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
		_, _, err = c.Nodes[via].Repair.Verify(t.Context(), refset.Of(s.Refs...), true)
		require.Equal(t, vault.Unavailable, vault.KindOf(err))
		_, err = c.TryStore(via, s.Chunks)
		require.Equal(t, vault.Unavailable, vault.KindOf(err), "five nodes cannot give full redundancy")
	})
}

func TestPowerLossEverywhereKeepsWhatWasSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		small, large := c.Store(0, 5, 100), c.Store(9, 40, 32<<10)
		c.Net.Cut.Store(true)
		for _, n := range c.Nodes {
			disk := n.FS.(*disktest.Disk).CrashClone(vfs.CrashCloneCfg{})
			n.Halt()
			n.FS = disk
		}
		for i := range c.Nodes {
			c.Start(i)
		}
		c.MustBeWhole(0, small, large)
		c.MustBeWhole(packstest.CellNodes, small, large)
	})
}

func TestShardsSpreadOverRacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1, func(n *packstest.Node) {
			n.Peer.Self().Rack = string("aaaabbcc"[(n.Peer.Self().Id-1)%packstest.CellNodes])
		})
		for range 20 {
			require.Subset(t, c.Holders(0, c.Store(0, 1, 10)), []int{4, 5, 6, 7})
		}
	})
}

func TestTooMuchAtOnceIsPushedBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		require.True(t, c.Nodes[0].Sending().TryAcquire(packs.MaxFlushBytes-100))
		_, err := c.TryStore(0, packstest.RandomChunks(1, 1000))
		require.ErrorIs(t, err, vault.Busy)
		c.Nodes[0].Sending().Release(packs.MaxFlushBytes - 100)
		c.Store(0, 1, 1000)
		require.True(t, c.Nodes[0].Sending().TryAcquire(packs.MaxFlushBytes), "a finished append gives all its room back")
	})
}

func TestPacksThatAreReadAgainComeFromTheCacheForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		small, large := c.Store(0, 50, 1000), c.Store(0, 50, 32<<10)
		for _, s := range []packstest.Stored{small.Part(0, 1), small.Part(1, 2), large.Part(0, 5), large.Part(5, 10), large.Part(5, 10)} {
			c.MustRead(0, s)
		}
		for _, n := range c.Nodes[1:] {
			n.Halt()
		}
		c.MustRead(0, small)
		c.MustRead(0, large.Part(5, 10))
		_, err := c.Nodes[0].Read(t.Context(), large.Refs[:5], packs.Restore)
		require.ErrorIs(t, err, vault.Unavailable, "read once, so not kept")
		time.Sleep(packs.CacheLife)
		_, err = c.Nodes[0].Read(t.Context(), small.Refs, packs.Restore)
		require.ErrorIs(t, err, vault.Unavailable)
	})
}

func TestR1_ChunksThatChangeAfterTheirCheckAreNotStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		defer c.Nodes[packstest.CellNodes].Hang()()
		_, err := c.Nodes[0].Append(packstest.RandomChunks(1, 100))
		require.NoError(t, err)
		synctest.Wait() // the next pack now waits out the gap
		chunks := packstest.RandomChunks(3, 100)
		pending, err := c.Nodes[0].Append(chunks)
		require.NoError(t, err)
		c.Nodes[0].Sharing().Lock() // orders the change before the flush
		chunks[1].Sealed[7] ^= 1
		c.Nodes[0].Sharing().Unlock()
		_, err = pending.Wait(t.Context())
		require.ErrorContains(t, err, "changed in memory")
		require.Nil(t, c.Nodes[0].Record(pending.Refs[0].Pack))
	})
}
