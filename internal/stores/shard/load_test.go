package shard

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

// openAsLarge opens a store that acts as a large one does, after so many segments.
func openAsLarge(tb testing.TB, fs vfs.FS, saveEvery int64, stop func(error)) *Store {
	tb.Helper()
	if stop == nil {
		stop = func(err error) { tb.Error(err) }
	}
	s, err := OpenStore(StoreConfig{
		FS: fs, Dir: testDir, Logger: slog.New(slog.DiscardHandler), OnDamage: func() {}, Stop: stop, saveEvery: saveEvery, smallStore: -1, perPart: 2,
	})
	require.NoError(tb, err)
	tb.Cleanup(func() { require.NoError(tb, s.Close()) })
	return s
}

func segmentFiles(t *testing.T, s *Store) (all []byte) {
	numbers, err := s.listFiles()
	require.NoError(t, err)
	for _, number := range numbers {
		all = append(all, contents(t, s.FS, s.path(number))...)
	}
	return all
}

// fate is what has been asked of a shard.
type fate struct{ stored, cut, removed bool }

// enforce has the store drop what is dead, as repair does from the pack directory.
func enforce(t *testing.T, s *Store, fates map[Key]fate, effort Effort) {
	_, err := s.Compact(t.Context(), judgeFunc(func(held []Held) Cuts {
		cuts := Cuts{}
		for _, h := range held {
			if fates[h.Key].removed {
				s.Remove([]Held{h})
			} else if fates[h.Key].cut {
				cuts[h.Key] = Cut{h, firstSlot, true}
			}
		}
		return cuts
	}), effort)
	require.NoError(t, err)
}

type judgeFunc func([]Held) Cuts

func (j judgeFunc) Judge(held []Held) Cuts { return j(held) }

func TestPowerLossWithASavedTableLosesNothingAndLeavesNothing(t *testing.T) {
	const shards, size = 24, 300
	type crash struct {
		disk  *disktest.Disk
		fates map[Key]fate
	}
	for seed := range uint64(3) {
		var (
			mu      sync.Mutex
			crashes []crash
		)
		disk, fates := disktest.New(), map[Key]fate{}
		steps, cuts := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
		s := openAsLarge(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && cuts.IntN(4) == 0 {
				crashes = append(crashes, crash{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * cuts.IntN(3), RNG: cuts}), maps.Clone(fates)})
			}
			return nil
		})), int64(1+3*seed), nil)
		note := func(key Key, f fate) {
			mu.Lock()
			defer mu.Unlock()
			fates[key] = f
		}
		for step := range 100 {
			// Saving runs in the background, and could otherwise trail all the steps, so that no cut met a saved table.
			if step == 50 {
				require.NoError(t, s.AwaitLoaded(t.Context()))
				s.awaitSave()
			}
			key, raw := testShard(steps.IntN(shards), size)
			switch f, choice := fates[key], steps.IntN(12); {
			case choice < 7 && !f.cut && !f.removed:
				require.NoError(t, s.Put(t.Context(), raw, uint64(step), false))
				note(key, fate{stored: true})
			case choice == 7 && f.stored:
				note(key, fate{true, true, f.removed})
			case choice == 8 && f.stored:
				note(key, fate{true, f.cut, true})
			case choice == 9:
				s.retire(nil)
			case choice > 9:
				enforce(t, s, fates, Effort(steps.IntN(int(Squeeze)+1)))
			}
		}
		require.NoError(t, s.Close())
		withTable := 0
		for _, c := range crashes {
			after := openAsLarge(t, c.disk, saveSegments, nil)
			withTable += int(flagByte(after.clockAtOpen > 1))
			require.NoError(t, after.AwaitLoaded(t.Context()))
			enforce(t, after, c.fates, Deadline)
			after.retire(nil)
			files := segmentFiles(t, after)
			require.EqualValues(t, len(files), after.Space().Used)
			for number := range shards {
				key, raw := testShard(number, size)
				f := c.fates[key]
				if f.stored && !f.removed {
					require.Equal(t, narrowed(raw), read(t, after, key, firstSlot))
					require.True(t, after.Has(key))
				}
				if f.stored {
					require.Equal(t, !f.cut && !f.removed, bytes.Contains(files, raw[len(raw)-32:]))
				}
			}
			require.NoError(t, after.Close())
		}
		require.Greater(t, withTable, 20)
	}
}

// writeOldStore makes a folder as releases without a table did. Only the first shard of a segment has its bytes.
func writeOldStore(tb testing.TB, fs vfs.FS, dir string, segments, shardsEach int, length uint32) {
	require.NoError(tb, fs.MkdirAll(dir, 0o700))
	for number := range segments {
		key, raw := testShard(number*shardsEach, 10)
		records := []record{{key, 1, 2, headerBytes, uint32(len(raw))}}
		for i := 1; i < shardsEach; i++ {
			key.Pack = vault.NewPackID(0, 1, uint64(number*shardsEach+i))
			records = append(records, record{key, 1, 2, uint32(records[i-1].end()) + headerBytes, length})
		}
		file, err := fs.Create(fs.PathJoin(dir, segmentName(uint64(number))), vfs.WriteCategoryUnspecified)
		require.NoError(tb, err)
		_, err = file.Write(append(records[0].append(nil), raw...))
		require.NoError(tb, err)
		writeFooter(file, records)
		require.NoError(tb, file.Close())
	}
}

// heldDisk counts what is done to segments and their folder, and can hold up the listing of it.
type heldDisk struct {
	vfs.FS
	steps, lists atomic.Int64
	release      chan struct{}
}

// hold stops the listing that has the given number, which is the first thing that the background does.
func hold(disk vfs.FS, dir string, listing int64) *heldDisk {
	d := &heldDisk{release: make(chan struct{})}
	d.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList && op.Path == dir && d.lists.Add(1) == listing {
			<-d.release
		} else if strings.HasSuffix(op.Path, segmentSuffix) {
			d.steps.Add(1)
		}
		return nil
	}))
	return d
}

func TestAnOldStoreIsMigratedWhileItServesAndThenStartsAtAFixedCost(t *testing.T) {
	var costs []int64
	for _, segments := range []int{2 * smallSegments, 20 * smallSegments} {
		disk := vfs.NewMem()
		writeOldStore(t, disk, testDir, segments, 1, 0)
		key, raw := testShard(segments/2, 10)
		held := hold(disk, testDir, 2)
		s := open(t, held, testDir)
		_, err := s.NewReader().Read(key, everySlot, false)
		require.ErrorIs(t, err, vault.Unavailable, "it must not be taken for missing")
		freshKey, fresh := mustPut(t, s, segments, 10)
		close(held.release)
		require.NoError(t, s.AwaitLoaded(t.Context()))
		require.Len(t, s.List(), segments+1)
		used := s.Space().Used
		require.NoError(t, s.Close())

		held = hold(disk, testDir, 1)
		s = open(t, held, testDir)
		costs = append(costs, held.steps.Load())
		require.Equal(t, raw, read(t, s, key, everySlot))
		require.Equal(t, fresh, read(t, s, freshKey, everySlot))
		require.Equal(t, used+headerBytes+trailerBytes, s.Space().Used)
		close(held.release)
	}
	require.Equal(t, costs[0], costs[1])
}

func TestFilesThatChangedBehindASavedTableAreLoadedAgain(t *testing.T) {
	const far = 10 * maxGap
	disk := vfs.NewMem()
	writeOldStore(t, disk, testDir, 4, 1, 0)
	require.NoError(t, disk.Rename(testDir+"/"+segmentName(3), "/aside"))
	s := openAsLarge(t, disk, 1, nil)
	require.NoError(t, s.AwaitLoaded(t.Context()))
	require.NoError(t, s.Close())

	require.NoError(t, disk.Remove(s.path(0)))
	emptied, err := disk.Create(s.path(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, emptied.Close())
	require.NoError(t, disk.Rename("/aside", s.path(far)))
	held := hold(disk, testDir, 1)
	s = openAsLarge(t, held, 1, nil)
	for range far { // their numbers pass over the file that is yet to be loaded
		mustPut(t, s, 4, 10)
		s.retire(nil)
	}
	close(held.release)
	require.NoError(t, s.AwaitLoaded(t.Context()))
	for number, kept := range []bool{false, false, true, true, true} {
		key, raw := testShard(number, 10)
		require.Equal(t, kept, s.Has(key))
		require.Equal(t, kept, bytes.Equal(raw, read(t, s, key, everySlot)))
	}
}

func TestADamagedTableIsMadeAgain(t *testing.T) {
	const segments = 500
	for _, running := range []bool{false, true} {
		disk := vfs.NewMem()
		writeOldStore(t, disk, testDir, segments, 1, 0)
		var stopped atomic.Bool
		start := func() *Store {
			s := openAsLarge(t, disk, 1, func(error) { stopped.Store(true) })
			require.NoError(t, s.AwaitLoaded(t.Context()))
			return s
		}
		s := start()
		if require.NoError(t, s.Close()); running {
			s = start()
		}
		names, err := disk.List(testDir + "/" + placesFolder)
		require.NoError(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
			path := disk.PathJoin(testDir, placesFolder, name)
			file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("rot"), 100)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		key, raw := testShard(0, 10)
		if running {
			_, err := s.NewReader().Read(key, everySlot, false)
			require.ErrorIs(t, err, vault.Unavailable)
			require.Error(t, s.Put(t.Context(), raw, 2, false))
			require.NoError(t, s.Close())
		}
		require.Equal(t, running, stopped.Load())
		s = start()
		require.Len(t, s.List(), segments)
		require.Equal(t, raw, read(t, s, key, everySlot))
	}
}

func TestATableThatCannotBeSavedCostsNoWrite(t *testing.T) {
	disk := disktest.New()
	var full atomic.Bool
	s := openAsLarge(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "flush-") {
			return syscall.ENOSPC
		}
		return nil
	})), 1, nil)
	require.NoError(t, s.AwaitLoaded(t.Context()))
	for number := range 2 * maxGap {
		full.Store(number > 3)
		mustPut(t, s, number, 10)
		s.retire(nil)
		s.awaitSave()
	}
	after := openAsLarge(t, disk.CrashClone(vfs.CrashCloneCfg{}), 1, nil)
	require.Len(t, after.List(), 2*maxGap)
}

var startSegments = flag.Int("segments", 20_000, "how many sparse files of 20 shards BenchmarkStart has")

// BenchmarkStart migrates a generated store, starts it again, and goes over it as a compaction does.
func BenchmarkStart(b *testing.B) {
	const shardsEach = 20
	dir := b.TempDir()
	writeOldStore(b, vfs.Default, dir, *startSegments, shardsEach, segmentBytes/shardsEach)
	key, _ := testShard(*startSegments/2*shardsEach, 10)
	heap := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc >> 20
	}
	for _, listing := range []int64{2, 1} {
		disk, began := hold(vfs.Default, dir, listing), time.Now()
		s := open(b, disk, dir)
		raw, _ := s.NewReader().Read(key, everySlot, false)
		fmt.Printf("open after %v and %d calls on segments; an old shard is served: %t\n", time.Since(began), disk.steps.Load(), raw != nil)
		close(disk.release)
		require.NoError(b, s.AwaitLoaded(b.Context()))
		fmt.Printf("  loaded after %v, with %d MiB of heap\n", time.Since(began), heap())
		began, parts, peak := time.Now(), 0, uint64(0)
		_, err := s.Compact(b.Context(), judgeFunc(func([]Held) Cuts {
			if parts++; parts%16 == 1 {
				peak = max(peak, heap())
			}
			return nil
		}), Routine)
		require.NoError(b, err)
		fmt.Printf("  a compaction's pass took %v, with %d MiB of heap\n", time.Since(began), peak)
		require.NoError(b, s.Close())
	}
	tables, err := filepath.Glob(filepath.Join(dir, placesFolder, "*.sst"))
	require.NoError(b, err)
	size := int64(0)
	for _, name := range tables {
		info, err := vfs.Default.Stat(name)
		require.NoError(b, err)
		size += info.Size()
	}
	fmt.Printf("the table takes %d bytes a shard\n", size/int64(*startSegments*shardsEach))
}
