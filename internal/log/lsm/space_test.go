package lsm

import (
	"encoding/binary"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestZ19_TheOldStateLeavesTheDiskAfterASnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nights, keysANight, valueBytes = 4, 10_000, 500
		config := config(vfs.NewMem())
		config.FlushBytes = 1 << 30
		store, err := Open(config)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		var keys, values [][]byte
		save := func(count int) {
			w := store.Begin()
			for range count {
				keys, values = append(keys, binary.BigEndian.AppendUint64([]byte("cb"), uint64(len(keys)))), append(values, make([]byte, valueBytes))
				w.Set(keys[len(keys)-1], values[len(keys)-1])
			}
			w.Index++
			w.Publish()
			require.NoError(t, store.Save(new(sync.Mutex)))
			synctest.Wait()
		}
		for range nights {
			save(keysANight)
		}
		before := store.db.Metrics().Total().TablesSize

		stage, err := store.Stage()
		require.NoError(t, err)
		require.NoError(t, stage.Put(keys, values))
		require.NoError(t, stage.Install(Point{Index: 100}))
		save(1)
		require.Less(t, store.db.Metrics().Total().TablesSize, before*5/4)
	})
}

// fullFS has no room for the tables of one kind of job.
type fullFS struct {
	vfs.FS
	job   string
	full  atomic.Bool
	tries atomic.Int64
}

func (f *fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.full.Load() && strings.HasSuffix(string(category), f.job) {
		f.tries.Add(1)
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

// Simulated time stands still while anyone waits for a mutex, so a pause under Pebble's lock would hang this test.
func TestZ19_AFailingJobPausesWithoutHoldingUpSnapshots(t *testing.T) {
	for _, job := range []string{"flush", "compaction"} {
		t.Run(job, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := &fullFS{FS: vfs.NewMem(), job: job}
				config := config(disk)
				config.Hashes, config.OnError = true, func(error) {}
				store, err := Open(config)
				require.NoError(t, err)
				defer func() { require.NoError(t, store.Close()) }()
				disk.full.Store(true)
				defer disk.full.Store(false)
				for disk.tries.Load() == 0 {
					for _, key := range bothEnds {
						require.NoError(t, store.db.Set(key, key, pebble.NoSync))
					}
					_, err := store.db.AsyncFlush()
					require.NoError(t, err)
					synctest.Wait()
				}
				const pauses = 10
				for range pauses {
					require.NoError(t, store.db.NewSnapshot().Close())
					time.Sleep(failurePause)
					synctest.Wait()
				}
				require.InDelta(t, pauses, disk.tries.Load(), 2)
			})
		})
	}
}
