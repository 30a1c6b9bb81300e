package shard

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// smallDisk counts its segments against a size, and notes the least that was ever free.
type smallDisk struct {
	vfs.FS
	files        vfs.FS
	total, other atomic.Int64 // other is what another program has taken
	least        atomic.Int64
	onWrite      func()
}

func newSmallDisk(total int64) *smallDisk {
	d := &smallDisk{files: vfs.NewMem(), onWrite: func() {}}
	d.total.Store(total)
	d.least.Store(total)
	d.FS = errorfs.Wrap(d.files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			d.least.Store(min(d.least.Load(), d.free()))
		} else if op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, segmentSuffix) {
			d.onWrite()
		}
		return nil
	}))
	return d
}

func (d *smallDisk) free() int64 {
	free := d.total.Load() - d.other.Load()
	names, _ := d.files.List(testDir)
	for _, name := range names {
		if info, err := d.files.Stat(testDir + "/" + name); err == nil && strings.HasSuffix(name, segmentSuffix) {
			free -= info.Size()
		}
	}
	return free
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: uint64(d.total.Load()), AvailBytes: uint64(max(d.free(), 0))}, nil
}

// fillUp stores shards until the store says that it is full, from so many goroutines.
func fillUp(t *testing.T, s *Store, first, size, writers int, repair bool) {
	var all sync.WaitGroup
	var next atomic.Int64
	for range writers {
		all.Go(func() {
			for full := false; !full; {
				_, raw := testShard(first+int(next.Add(1)), size)
				full = s.Put(t.Context(), raw, 1, repair) != nil
			}
		})
	}
	all.Wait()
}

func TestTakingOverShardsLeavesRoomForRedactionsAndForRot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Millisecond)
			}
			return nil
		})), testDir)
		s.Capacity = 16 << 20
		_, own := mustPut(t, s, 0, 20<<10)
		fillUp(t, s, 1000, 20<<10, 1, false)
		fillUp(t, s, 2000, 20<<10, 64, true)
		require.Less(t, s.Space().Used, s.Capacity)
		fillUp(t, s, 3000, 20<<10, 1, true)

		redact := func(number uint64) error {
			tree := []pack.Chunk{{Sealed: make([]byte, 80<<10)}}
			return s.Put(t.Context(), pack.Narrow.Split(nil, vault.NewPackID(0, 2, number).Urgent(), firstSlot, tree)[0], 1, false)
		}
		require.NoError(t, redact(0))
		for number := uint64(1); redact(number) == nil; number++ {
		}
		require.NoError(t, s.Repair(t.Context(), own, refset.Slots{3}, 2))
	})
}

func everyTenth(held []Held) (some []Held) {
	for part := range slices.Chunk(held, 10) {
		some = append(some, part[0])
	}
	return some
}

func TestASmallFullDiskGetsItsSpaceBack(t *testing.T) {
	disk := newSmallDisk(32 << 20)
	s := open(t, disk, testDir)
	fillUp(t, s, 0, 30<<10, 1, false)
	fillUp(t, s, 5000, 30<<10, 1, true)
	s.Remove(everyTenth(s.List()))
	clean, err := s.Compact(t.Context(), nil, Squeeze)
	require.NoError(t, err)
	require.True(t, clean)
	require.Greater(t, disk.least.Load(), int64(512<<10), "the logs need room")
	require.Greater(t, disk.free(), s.Space().Headroom)
}

func TestWithNoRoomForACopyDeadBytesAreWiped(t *testing.T) {
	for _, midway := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			disk := newSmallDisk(1 << 30)
			s := open(t, disk, testDir)
			_, erased := mustPut(t, s, 0, 200<<10)
			for number := range 10 {
				mustPut(t, s, 1+number, 200<<10)
			}
			s.Remove(s.List()[:1])
			leave := func(bytes int64) { disk.other.Add(disk.free() - bytes) }
			if leave(1 << 20); midway {
				leave(20 << 20)
				disk.onWrite = sync.OnceFunc(func() { leave(1 << 20) })
			}
			time.Sleep(time.Second)
			clean, err := s.Compact(t.Context(), nil, Squeeze)
			require.NoError(t, err)
			require.True(t, clean)
			require.Greater(t, disk.least.Load(), int64(512<<10))
			files, _ := s.listFiles()
			require.Len(t, files, 1, "no part of a copy stays")
			require.False(t, bytes.Contains(contents(t, disk, s.path(0)), erased[1000:1100]))

			used := s.Space().Used
			disk.other.Store(0)
			_, err = s.Compact(t.Context(), nil, Squeeze)
			require.NoError(t, err)
			require.Less(t, s.Space().Used, used)
			for number := range 10 {
				key, raw := testShard(1+number, 200<<10)
				require.Equal(t, raw, read(t, s, key, everySlot))
			}
		})
	}
}
