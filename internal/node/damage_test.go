package node_test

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
)

const (
	shardDir    = "/data/shards"
	victimBytes = 200 << 10
	settleTime  = 15 * time.Second
)

var everyShard = []int{0, 1, 2, 3, 4, 5}

func newSettledCluster(t *testing.T) *cluster {
	c := newCluster(t)
	time.Sleep(settleTime)
	return c
}

// restart cuts the machines' power, calls meanwhile, and starts them again.
func (c *cluster) restart(machines []*machine, meanwhile func()) {
	c.cutPower(machines, 100, rand.New(rand.NewPCG(1, 1)))
	meanwhile()
	c.start(machines)
	time.Sleep(settleTime)
}

// falsify gives one chunk of each pack of a site wrong bytes under good checksums, in some of its
// shards. A negative slot counts from the pack's end, where a small backup has its tree.
func (c *cluster) falsify(s, slot int, indexes ...int) {
	c.restart(c.site(s), func() {
		packs, homes := map[vault.PackID]*pack.Shards{}, map[shard.Key]*shard.Store{}
		var stores []*shard.Store
		for _, m := range c.site(s) {
			store, err := shard.OpenStore(shard.StoreConfig{FS: m.disk, Dir: shardDir, Logger: slog.New(slog.DiscardHandler)})
			require.NoError(c.t, err)
			stores = append(stores, store)
			reader := store.NewReader()
			for _, held := range store.List() {
				raw, err := reader.Read(held.Key, refset.Slots(nil).WithRange(0, vault.MaxSlots), false)
				require.NoError(c.t, err)
				if packs[held.Pack] == nil {
					packs[held.Pack] = new(pack.Shards)
				}
				packs[held.Pack][held.Index], err = pack.Parse(raw)
				require.NoError(c.t, err)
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
			wrong := pack.Split(nil, id, shards[0].Slots, chunks)
			for _, index := range indexes {
				require.NoError(c.t, homes[shard.Key{Pack: id, Index: uint8(index)}].Put(c.t.Context(), wrong[index], 0, false))
			}
		}
		for _, store := range stores {
			_, err := store.Compact(c.t.Context(), nil, shard.Squeeze)
			require.NoError(c.t, err)
			require.NoError(c.t, store.Close())
		}
	})
}

func (c *cluster) saveVictim(source string) *client.BackupResult {
	saved, err := c.client("").Backup(c.t.Context(), noise(1, victimBytes), client.BackupOptions{Source: source})
	require.NoError(c.t, err)
	return saved
}

func (c *cluster) restoresVictim(siteName string, id client.BackupID) {
	c.t.Helper()
	require.True(c.t, string(noiseBytes(1, victimBytes)) == contentsOf(c.t, c.client(siteName), id)["data"])
}

// damaged checks both sites, and returns how many backups each finds damaged.
func (c *cluster) damaged(readData bool) (counts [vault.Sites]int) {
	checks, err := c.client("").Check(c.t.Context(), readData)
	require.NoError(c.t, err)
	for s, check := range checks {
		require.NoError(c.t, check.Err)
		counts[s] = int(check.Damaged)
	}
	return counts
}

func TestWrongBytesUnderGoodChecksumsAreMendedFromTheOtherSite(t *testing.T) {
	for name, falsify := range map[string]func(*cluster){
		"a file's chunk":           func(c *cluster) { c.falsify(0, 9, everyShard...) },
		"a tree's chunk":           func(c *cluster) { c.falsify(0, -1, everyShard...) },
		"another one at each site": func(c *cluster) { c.falsify(0, 9, 2); c.falsify(1, 10, everyShard...) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newSettledCluster(t)
				defer c.close()
				id := c.saveVictim("first").ID
				falsify(c)
				c.restoresVictim("", id)
				require.Zero(t, c.damaged(true))
				for s, name := range siteNames {
					c.restoresVictim(name, id)
					c.restart(c.site(s), func() {})
					c.restoresVictim(name, id)
				}
				require.Zero(t, c.damaged(false))
			})
		})
	}
}

func TestWrongBytesAtBothSitesAreNamedAndSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		hit := c.saveVictim("first").ID
		c.falsify(0, 9, everyShard...)
		c.falsify(1, 9, everyShard...)
		require.Equal(t, [vault.Sites]int{1, 1}, c.damaged(true))
		for _, source := range []string{"second", "first"} {
			again := c.saveVictim(source)
			require.Less(t, again.NewBytes, uint64(victimBytes/4), "the pack's other chunks are still shared")
			for _, name := range siteNames {
				c.restoresVictim(name, again.ID)
			}
		}
		require.Equal(t, [vault.Sites]int{1, 1}, c.damaged(false))
		require.Equal(t, [vault.Sites]int{1, 1}, c.damaged(true))
		_, err := c.client("").Restore(t.Context(), hit, t.TempDir(), client.RestoreOptions{})
		require.ErrorIs(t, err, client.Damaged)
	})
}

func TestWrongBytesFoundDuringACutAreMendedByTheNextCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		id := c.saveVictim("first").ID
		c.falsify(0, 9, everyShard...)
		c.restart(c.site(1), func() {
			checks, err := c.client("east").Check(t.Context(), true)
			require.NoError(t, err)
			require.NoError(t, checks[0].Err)
			require.EqualValues(t, 1, checks[0].Damaged)
		})
		require.Zero(t, c.damaged(true))
		require.Zero(t, c.damaged(false))
		c.restoresVictim("east", id)
	})
}

func TestAWrongParityShardIsFoundBeforeItIsNeeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		id := c.saveVictim("first").ID
		c.falsify(0, 9, 4, 5)
		require.Zero(t, c.damaged(true))
		c.cutPower(c.site(1), 100, rand.New(rand.NewPCG(1, 1)))
		for i := range c.site(0) {
			c.restart(c.site(0)[i:i+1], func() { require.NoError(t, c.site(0)[i].disk.RemoveAll(shardDir)) })
		}
		c.restoresVictim("east", id)
	})
}

func TestASiteUnderRepairNeverCallsItsChunksLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalled atomic.Bool // repairs cannot be written
		c := newClusterOf(t, shape{mount: func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if stalled.Load() && op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, shardDir) {
					return syscall.EIO
				}
				return nil
			}))
		}})
		defer c.close()
		time.Sleep(settleTime)
		id, dest := c.saveVictim("first").ID, t.TempDir()
		stalled.Store(true)
		c.restart(c.site(0), func() {
			for _, m := range c.site(0)[:5] {
				require.NoError(t, m.disk.RemoveAll(shardDir))
			}
		})
		_, err := c.client("east").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.ErrorIs(t, err, client.Unavailable)
		require.NotErrorIs(t, err, client.Damaged)
		c.restoresVictim("", id)
		checks, err := c.client("east").Check(t.Context(), false)
		require.NoError(t, err)
		require.Zero(t, checks[0].Damaged)
		require.ErrorIs(t, checks[0].Err, client.Unavailable)

		stalled.Store(false)
		_, err = c.client("east").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		c.restoresVictim("east", id)
		require.Zero(t, c.damaged(false))
	})
}

func TestWithTheOtherSiteGoneNoRestoreWaitsForARepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		id := c.saveVictim("first").ID
		c.cutPower(c.site(1), 100, rand.New(rand.NewPCG(1, 1)))
		c.restart(c.site(0), func() {
			for _, m := range c.site(0)[:5] {
				require.NoError(t, m.disk.RemoveAll(shardDir))
			}
		})
		began := time.Now()
		_, err := c.client("east").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
		require.ErrorIs(t, err, client.Unavailable)
		require.NotErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, "may be safe at the other")
		_, err = c.client("").Restore(t.Context(), id, t.TempDir(), client.RestoreOptions{})
		require.ErrorIs(t, err, client.Unavailable)
		require.NotErrorIs(t, err, client.Damaged)
		require.ErrorContains(t, err, "may be safe at the other")
		require.Less(t, time.Since(began), 15*time.Second, "a restore waited as it does for a repair")
	})
}

func TestAChunkIsNotCalledLostWhileTheOtherSiteMayHaveIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		id, dest := c.saveVictim("first").ID, t.TempDir()
		c.falsify(0, 9, everyShard...)
		c.restart(c.site(1), func() {
			var missed []error
			result, err := c.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Missed: func(_ string, why error) { missed = append(missed, why) }})
			require.EqualValues(t, 1, result.Missed)
			for _, err := range append(missed, err, c.client("").WriteFile(t.Context(), io.Discard, id, "data", client.ReadOptions{})) {
				require.ErrorIs(t, err, client.Unavailable)
				require.NotErrorIs(t, err, client.Damaged)
			}
		})
		_, err := c.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		require.NoError(t, err)
	})
}
