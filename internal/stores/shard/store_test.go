package shard

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

const testDir = "/data/shards"

var firstSlot = refset.Slots{1}

func open(tb testing.TB, fs vfs.FS, dir string) *Store {
	tb.Helper()
	s, err := OpenStore(StoreConfig{FS: fs, Dir: dir, Logger: slog.New(slog.DiscardHandler), OnDamage: func() {}})
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, s.Close()) })
	return s
}

// testShard has two slots, and is the same for the same arguments.
func testShard(number, size int) (Key, []byte) {
	id, data := vault.NewPackID(0, 1, uint64(number)), make([]byte, 4*size)
	_, _ = rand.NewChaCha8([32]byte{byte(number)}).Read(data)
	return Key{id, 1}, pack.Narrow.Split(nil, id, refset.Slots{3}, []pack.Chunk{{Sealed: data[:2*size]}, {Sealed: data[2*size:]}})[1]
}

func mustPut(t *testing.T, s *Store, number, size int) (Key, []byte) {
	t.Helper()
	key, raw := testShard(number, size)
	require.NoError(t, s.Put(t.Context(), raw, 1, false))
	return key, raw
}

func read(t *testing.T, s *Store, key Key, want refset.Slots) []byte {
	t.Helper()
	reader := s.NewReader()
	defer reader.Close()
	raw, err := reader.Read(key, want, false)
	require.NoError(t, err)
	return raw
}

func cutToFirst(s *Store, key Key) Cuts {
	held := s.List()
	return Cuts{key: {held[slices.IndexFunc(held, func(h Held) bool { return h.Key == key })], firstSlot, true}}
}

func narrowed(raw []byte) []byte {
	part, _, _ := pack.Select(nil, io.NewSectionReader(bytes.NewReader(raw), 0, int64(len(raw))), firstSlot, false)
	return part
}

func contents(t *testing.T, fs vfs.FS, name string) []byte {
	t.Helper()
	file, err := fs.Open(name)
	require.NoError(t, err)
	defer closeQuietly(file)
	raw, err := io.ReadAll(file)
	require.NoError(t, err)
	return raw
}

func diskWith(t *testing.T, segment []byte) vfs.FS {
	t.Helper()
	fs := vfs.NewMem()
	require.NoError(t, fs.MkdirAll(testDir, 0o700))
	file, err := fs.Create(testDir+"/000000000000.seg", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(segment))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return fs
}

func TestPowerLossAtAnyStepLosesNothingAcknowledged(t *testing.T) {
	type crash struct {
		disk  *disktest.Disk
		acked int
	}
	var (
		mu      sync.Mutex
		crashes []crash
		acked   atomic.Int32
	)
	disk, random := disktest.New(), rand.New(rand.NewPCG(1, 2))
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 90} {
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), int(acked.Load())})
			}
		}
		return nil
	})), testDir)
	sizes := []int{100, 9000, bulkShardBytes, 20, 30000, 5000}
	for number, size := range sizes {
		key, _ := mustPut(t, s, number, size)
		acked.Add(1)
		mustPut(t, s, number/2, sizes[number/2])
		if number%2 == 1 {
			_, err := s.Compact(t.Context(), cutToFirst(s, key), Squeeze)
			require.NoError(t, err)
		}
	}
	require.Greater(t, len(crashes), 100)
	for _, c := range crashes {
		after := open(t, c.disk, testDir)
		for number, size := range sizes[:c.acked] {
			key, raw := testShard(number, size)
			require.Equal(t, narrowed(raw), read(t, after, key, firstSlot))
			require.True(t, after.Has(key))
		}
	}
}

func TestRotAndTruncationCostOnlyTheShardsHit(t *testing.T) {
	fs := vfs.NewMem()
	s, raws := open(t, fs, testDir), map[Key][]byte{}
	for number := range 3 {
		key, raw := mustPut(t, s, number, 20)
		raws[key] = raw
	}
	unsealed := contents(t, fs, s.path(0))
	require.NoError(t, s.Close())
	sound := func(segment []byte) (count int) {
		after := open(t, diskWith(t, segment), testDir)
		for key, raw := range raws {
			if bytes.Equal(raw, read(t, after, key, everySlot)) {
				count++
			} else {
				require.False(t, after.Has(key))
			}
		}
		return count
	}
	for _, segment := range [][]byte{unsealed, contents(t, fs, s.path(0))} {
		for at := range segment {
			flipped := bytes.Clone(segment)
			flipped[at] ^= 0x10
			require.GreaterOrEqual(t, sound(flipped), 2)
			require.Equal(t, min(3, at/(len(unsealed)/3)), sound(segment[:at]))
		}
	}
}

func TestRemovedShardsLeaveTheDisk(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, testDir)
	for number := range 10 {
		mustPut(t, s, number, 1000)
	}
	held := s.List()
	s.Remove(held[:1])
	clean, err := s.Compact(t.Context(), nil, Routine)
	require.NoError(t, err)
	require.False(t, clean, "a tenth is not worth a routine rewrite")
	s.Remove(held)
	clean, err = s.Compact(t.Context(), nil, Routine)
	require.NoError(t, err)
	require.True(t, clean)
	names, err := fs.List(testDir)
	require.NoError(t, err)
	require.Empty(t, names)
	require.Zero(t, s.Space().Used)
}

func TestShardPutAgainSurvivesAStaleRemoval(t *testing.T) {
	s := open(t, vfs.NewMem(), testDir)
	key, raw := mustPut(t, s, 0, 100)
	stale := s.List()
	require.NoError(t, s.Put(t.Context(), raw, 2, false))
	s.Remove(stale)
	_, err := s.Compact(t.Context(), nil, Squeeze)
	require.NoError(t, err)
	require.Equal(t, raw, read(t, s, key, everySlot))
}

func TestShardPutAgainSurvivesAStaleCut(t *testing.T) {
	s := open(t, vfs.NewMem(), testDir)
	key, raw := mustPut(t, s, 0, 100)
	stale := cutToFirst(s, key)
	require.NoError(t, s.Put(t.Context(), raw, 2, false))
	_, err := s.Compact(t.Context(), stale, Squeeze)
	require.NoError(t, err)
	require.Equal(t, raw, read(t, s, key, everySlot))
}

func TestReadsAndPutsRaceRewrites(t *testing.T) {
	s := open(t, vfs.Default, t.TempDir())
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for i := range 40 {
				key, raw := mustPut(t, s, worker*100+i%10, 500)
				_, err := s.Compact(t.Context(), cutToFirst(s, key), Squeeze)
				require.NoError(t, err)
				require.Equal(t, narrowed(raw), read(t, s, key, firstSlot))
			}
		})
	}
	workers.Wait()
	require.Len(t, slices.DeleteFunc(s.List(), func(h Held) bool { return h.Damaged }), 40)
}

func TestFailedSyncIsNeverAcknowledged(t *testing.T) {
	var failing atomic.Bool
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	})), testDir)
	first, firstRaw := mustPut(t, s, 0, 100)
	failing.Store(true)
	key, raw := testShard(1, 100)
	require.ErrorIs(t, s.Put(t.Context(), raw, 1, false), vault.Full)
	require.False(t, s.Has(key))
	_, err := s.Compact(t.Context(), nil, Squeeze)
	require.Error(t, err)
	require.Equal(t, firstRaw, read(t, s, first, everySlot))
	failing.Store(false)
	mustPut(t, s, 1, 100)
}

func TestNewerSegmentIsRefused(t *testing.T) {
	header := record{offset: headerBytes}.append(nil)[:headerBytes-4]
	header[4]++
	sum := pack.Checksum(header)
	_, err := OpenStore(StoreConfig{FS: diskWith(t, append(header, byte(sum>>24), byte(sum>>16), byte(sum>>8), byte(sum))), Dir: testDir})
	require.ErrorContains(t, err, "not known to this release")
}

func FuzzSegment(f *testing.F) {
	key, raw := testShard(0, 10)
	r := record{key: key, slots: 2, offset: headerBytes, length: uint32(len(raw))}
	segment := append(r.append(nil), raw...)
	f.Add(segment)
	f.Add(appendFooter(bytes.Clone(segment), []record{r}))
	f.Fuzz(func(t *testing.T, segment []byte) {
		s, err := OpenStore(StoreConfig{FS: diskWith(t, segment), Dir: testDir, Logger: slog.New(slog.DiscardHandler), OnDamage: func() {}})
		if err != nil {
			require.ErrorIs(t, err, vault.Invalid)
			return
		}
		for _, h := range s.List() {
			if raw, _ := s.NewReader().Read(h.Key, everySlot, false); raw != nil {
				require.True(t, h.matches(pack.Parse(raw)))
			}
		}
	})
}

// BenchmarkPut writes to 16 stores on one disk, as a cluster on one machine does.
func BenchmarkPut(b *testing.B) {
	for _, shape := range []struct{ size, writers int }{{8 << 10, 1}, {8 << 10, 256}, {1 << 20, 128}} {
		b.Run(fmt.Sprintf("%dKiB/%d", shape.size>>10, shape.writers), func(b *testing.B) {
			var (
				stores  []*Store
				writers sync.WaitGroup
				done    atomic.Int64
			)
			for range 16 {
				stores = append(stores, open(b, vfs.Default, b.TempDir()))
			}
			_, raw := testShard(0, shape.size)
			b.SetBytes(int64(len(raw)))
			b.ResetTimer()
			for writer := range shape.writers {
				writers.Go(func() {
					for done.Add(1) <= int64(b.N) {
						require.NoError(b, stores[writer%len(stores)].Put(b.Context(), raw, 1, false))
					}
				})
			}
			writers.Wait()
			b.StopTimer()
		})
	}
}
