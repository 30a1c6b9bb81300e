package lsm

import (
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// The store goes through power cuts and back to older disks, and gets the filters of all its histories.
func TestAKeptFilterHidesNoKeyAfterPowerCutsAndOldDisks(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			disks, filters := []*disktest.Disk{disktest.New()}, [][]byte{}
			for round := range 25 {
				disk := disks[max(random.IntN(len(disks)), random.IntN(len(disks)))].CrashClone(vfs.CrashCloneCfg{})
				c := large(disk)
				c.Hashes, c.KeepsFilter = true, func() bool { return true }
				path := disk.PathJoin(c.Dir, filterFile)
				if kept, err := disk.Open(path); err == nil {
					own, err := io.ReadAll(kept)
					require.NoError(t, err)
					filters = append(filters, own)
					swapped, err := disk.Create(path, vfs.WriteCategoryUnspecified)
					require.NoError(t, err)
					_, err = swapped.Write(slices.Clone(filters[random.IntN(len(filters))]))
					require.NoError(t, err)
				}
				store, err := Open(c)
				require.NoError(t, err)
				for range 1 + random.IntN(3) {
					save(t, store, func(w rsm.Writer) {
						for range 200 + random.IntN(300) {
							w.Set(new(sha256.Sum256(numbered(random.Int())))[:], []byte{1})
						}
					})
					if random.IntN(4) == 0 {
						require.NoError(t, store.Compact())
					}
					if round == 0 || random.IntN(3) > 0 {
						time.Sleep(3 * tablesQuiet)
					}
					disks = append(disks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				}
				synctest.Wait()
				v := store.Acquire()
				require.NotNil(t, v.base.filter)
				for key := range v.Scan(nil, nil) {
					if v.Get(key) == nil {
						t.Fatalf("seed %d: the filter hides the key %x", seed, key)
					}
				}
				v.Release()
				require.NoError(t, store.Close())
			}
			require.NotEmpty(t, filters)
		})
	}
}
