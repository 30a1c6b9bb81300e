package storage_test

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

var everyShard = []int{0, 1, 2, 3, 4, 5}

// falsify gives one chunk of each pack of a site wrong bytes under good checksums, in some of its
// shards. A negative slot counts from the pack's end, where a small backup has its tree.
func falsify(c *nodetest.Cluster, s, slot int, indexes ...int) {
	c.Restart(c.Site(s), func() {
		packs, homes := map[vault.PackID]*pack.Shards{}, map[shard.Key]*shard.Store{}
		var stores []*shard.Store
		for _, m := range c.Site(s) {
			store, err := shard.OpenStore(shard.StoreConfig{FS: m.Disk, Dir: nodetest.ShardDir, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(c.T, err)
			stores = append(stores, store)
			reader := store.NewReader()
			for _, held := range store.List() {
				raw, err := reader.Read(held.Key, refset.Slots(nil).WithRange(0, vault.MaxSlots), false)
				require.NoError(c.T, err)
				if packs[held.Pack] == nil {
					packs[held.Pack] = new(pack.Shards)
				}
				packs[held.Pack][held.Index], err = pack.Parse(raw)
				require.NoError(c.T, err)
				homes[held.Key] = store
			}
			reader.Close()
		}
		for id, shards := range packs {
			var chunks []pack.Chunk
			shards.Join(func(_ uint16, chunk pack.Chunk) { chunks = append(chunks, chunk) })
			if slot >= len(chunks) {
				continue
			}
			victim := chunks[(slot+len(chunks))%len(chunks)].Sealed
			for i := range victim {
				victim[i] ^= byte(i) | 1
			}
			wrong := pack.Narrow.Split(nil, id, shards[0].Slots, chunks)
			for _, index := range indexes {
				require.NoError(c.T, homes[shard.Key{Pack: id, Index: uint8(index)}].Put(c.T.Context(), wrong[index], 0, false))
			}
		}
		for _, store := range stores {
			_, err := store.Compact(c.T.Context(), nil, shard.Squeeze)
			require.NoError(c.T, err)
			require.NoError(c.T, store.Close())
		}
	})
}

func TestWrongBytesUnderGoodChecksumsAreMendedFromTheOtherSite(t *testing.T) {
	for name, falsify := range map[string]func(*nodetest.Cluster){
		"a file's chunk":           func(c *nodetest.Cluster) { falsify(c, 0, 9, everyShard...) },
		"a tree's chunk":           func(c *nodetest.Cluster) { falsify(c, 0, -1, everyShard...) },
		"another one at each site": func(c *nodetest.Cluster) { falsify(c, 0, 9, 2); falsify(c, 1, 10, everyShard...) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := nodetest.NewSettledCluster(t)
				defer c.Close()
				id := c.SaveVictim("first").ID
				falsify(c)
				c.RestoresVictim("", id)
				require.Zero(t, c.Damaged(true))
				for s, name := range nodetest.SiteNames {
					c.RestoresVictim(name, id)
					c.Restart(c.Site(s), func() {})
					c.RestoresVictim(name, id)
				}
				require.Zero(t, c.Damaged(false))
			})
		})
	}
}

func TestWrongBytesAtBothSitesAreNamedAndSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		hit := c.SaveVictim("first").ID
		falsify(c, 0, 9, everyShard...)
		falsify(c, 1, 9, everyShard...)
		require.Equal(t, [vault.Sites]int{1, 1}, c.Damaged(true))
		for _, source := range []string{"second", "first"} {
			again := c.SaveVictim(source)
			require.Less(t, again.NewBytes, uint64(nodetest.VictimBytes/4), "the pack's other chunks are still shared")
			for _, name := range nodetest.SiteNames {
				c.RestoresVictim(name, again.ID)
			}
		}
		require.Equal(t, [vault.Sites]int{1, 1}, c.Damaged(false))
		require.Equal(t, [vault.Sites]int{1, 1}, c.Damaged(true))
		_, err := c.Client("").Restore(t.Context(), hit, t.TempDir(), client.RestoreOptions{})
		require.ErrorIs(t, err, client.Damaged)
	})
}

func TestWrongBytesFoundDuringACutAreMendedByTheNextCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		id := c.SaveVictim("first").ID
		falsify(c, 0, 9, everyShard...)
		c.Restart(c.Site(1), func() {
			checks, err := c.Client("east").Check(t.Context(), true)
			require.NoError(t, err)
			require.NoError(t, checks[0].Err)
			require.EqualValues(t, 1, checks[0].Damaged)
		})
		require.Zero(t, c.Damaged(true))
		require.Zero(t, c.Damaged(false))
		c.RestoresVictim("east", id)
	})
}

func TestAWrongParityShardIsFoundBeforeItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		id := c.SaveVictim("first").ID
		falsify(c, 0, 9, 4, 5)
		require.Zero(t, c.Damaged(true))
		c.CutPower(c.Site(1), 100, rand.New(rand.NewPCG(1, 1)))
		for i := range c.Site(0) {
			c.Restart(c.Site(0)[i:i+1], func() { require.NoError(t, c.Site(0)[i].Disk.RemoveAll(nodetest.ShardDir)) })
		}
		c.RestoresVictim("east", id)
	})
}

func TestASiteUnderRepairNeverCallsItsChunksLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalled atomic.Bool // repairs cannot be written
		c := nodetest.NewClusterOf(t, nodetest.Shape{Mount: func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if stalled.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, nodetest.ShardDir) {
					return syscall.EIO
				}
				return nil
			}))
		}})
		defer c.Close()
		time.Sleep(nodetest.SettleTime)
		id, dest := c.SaveVictim("first").ID, t.TempDir()
		stalled.Store(true)
		c.Restart(c.Site(0), func() {
			for _, m := range c.Site(0)[:5] {
				require.NoError(t, m.Disk.RemoveAll(nodetest.ShardDir))
			}
		})
		_, err := c.Client("east").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.ErrorIs(t, err, client.Unavailable)
		require.NotErrorIs(t, err, client.Damaged)
		c.RestoresVictim("", id)
		checks, err := c.Client("east").Check(t.Context(), false)
		require.NoError(t, err)
		require.Zero(t, checks[0].Damaged)
		require.ErrorIs(t, checks[0].Err, client.Unavailable)

		stalled.Store(false)
		_, err = c.Client("east").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		c.RestoresVictim("east", id)
		require.Zero(t, c.Damaged(false))
	})
}

func TestWithTheOtherSiteGoneNoRestoreWaitsForARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		id := c.SaveVictim("first").ID
		c.CutPower(c.Site(1), 100, rand.New(rand.NewPCG(1, 1)))
		c.Restart(c.Site(0), func() {
			for _, m := range c.Site(0)[:5] {
				require.NoError(t, m.Disk.RemoveAll(nodetest.ShardDir))
			}
		})
		began := time.Now()
		_, err := c.Client("east").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
		require.ErrorIs(t, err, client.Unavailable)
		require.NotErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, "may be safe at the other")
		_, err = c.Client("").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
		require.ErrorIs(t, err, client.Unavailable)
		require.NotErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, "may be safe at the other")
		require.Less(t, time.Since(began), 15*time.Second, "a restore waited as it does for a repair")
	})
}

func TestAChunkIsNotCalledLostWhileTheOtherSiteMayHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		id, dest := c.SaveVictim("first").ID, t.TempDir()
		falsify(c, 0, 9, everyShard...)
		c.Restart(c.Site(1), func() {
			var missed []error
			result, err := c.Client("").Restore(t.Context(), id, dest, client.RestoreOptions{Missed: func(_ string, why error) { missed = append(missed, why) }})
			require.EqualValues(t, 1, result.Missed)
			for _, err := range append(missed, err, c.Client("").WriteFile(t.Context(), io.Discard, id, "data", client.ReadOptions{})) {
				require.ErrorIs(t, err, client.Unavailable)
				require.NotErrorIs(t, err, client.Damaged)
			}
		})
		_, err := c.Client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		require.NoError(t, err)
	})
}
