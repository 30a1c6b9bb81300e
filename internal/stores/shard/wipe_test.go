package shard

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

const wipedShards, wipedSize = 40, 6000

// fill stores shards of which one slot, or one shard, is too little to be worth a rewrite.
func fill(t *testing.T, s *Store) (keys []Key, raws [][]byte) {
	for number := range wipedShards {
		key, raw := mustPut(t, s, number, wipedSize)
		keys, raws = append(keys, key), append(raws, raw)
	}
	return keys, raws
}

func onDisk(t *testing.T, fs vfs.FS, shard []byte) bool {
	names, err := fs.List(testDir)
	require.NoError(t, err)
	secondPiece := shard[len(shard)-32:]
	return slices.ContainsFunc(names, func(name string) bool { return bytes.Contains(contents(t, fs, testDir+"/"+name), secondPiece) })
}

func TestOnlyDueBytesAreWipedAndLittleElseIsWritten(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, fs, testDir)
	keys, raws := fill(t, s)
	cuts := cutToFirst(s, keys[0])
	cuts[keys[1]] = Cut{Of: s.List()[1], Slots: firstSlot}
	s.Remove(s.List()[2:3])
	clean, err := s.Compact(t.Context(), cuts, Routine)
	require.NoError(t, err)
	require.False(t, clean)
	require.Zero(t, s.Compacted())

	clean, err = s.Compact(t.Context(), cuts, Deadline)
	require.NoError(t, err)
	require.True(t, clean)
	require.Equal(t, []bool{false, true, false}, []bool{onDisk(t, fs, raws[0]), onDisk(t, fs, raws[1]), onDisk(t, fs, raws[2])})
	require.Less(t, s.Compacted(), uint64(wipedSize*3/2+500))

	require.NoError(t, s.Close())
	s = open(t, fs, testDir)
	require.Len(t, s.List(), wipedShards-1)
	require.Equal(t, narrowed(raws[0]), read(t, s, keys[0], everySlot))
	require.True(t, s.Has(keys[0]), "a wiped slot is not rot")
	clean, err = s.Compact(t.Context(), cutToFirst(s, keys[0]), Deadline)
	require.NoError(t, err)
	require.True(t, clean)
	require.Zero(t, s.Compacted(), "it is not wiped twice")

	before := s.Space().Used
	_, err = s.Compact(t.Context(), nil, Squeeze)
	require.NoError(t, err)
	require.Less(t, s.Space().Used, before-wipedSize*3/2)
	require.Equal(t, narrowed(raws[0]), read(t, s, keys[0], everySlot))
}

func TestPowerLossDuringAWipeDamagesNothingAndLeavesNothing(t *testing.T) {
	var (
		mu      sync.Mutex
		crashes []*disktest.Disk
		armed   atomic.Bool
	)
	disk, random := disktest.New(), rand.New(rand.NewPCG(1, 2))
	s := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 30, 50, 70, 100} {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		return nil
	})), testDir)
	keys, raws := fill(t, s)
	const removed = 7
	wipe := func(s *Store) {
		cuts := cutToFirst(s, keys[3])
		s.Remove(slices.DeleteFunc(s.List(), func(h Held) bool { return h.Key != keys[removed] }))
		clean, err := s.Compact(t.Context(), cuts, Deadline)
		require.NoError(t, err)
		require.True(t, clean)
	}
	armed.Store(true)
	wipe(s)
	armed.Store(false)
	require.Greater(t, len(crashes), 30)
	for _, crashed := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
		after := open(t, crashed, testDir)
		for i, key := range keys {
			if i != removed {
				require.Equal(t, narrowed(raws[i]), read(t, after, key, firstSlot))
				require.NoError(t, after.NewReader().Check(key, func() refset.Slots { return nil }))
				require.True(t, after.Has(key))
			}
		}
		wipe(after)
		require.False(t, onDisk(t, crashed, raws[3]) || onDisk(t, crashed, raws[removed]))
	}
}

func TestASegmentThatCannotBeWipedIsRewritten(t *testing.T) {
	fs := vfs.NewMem()
	s := open(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && op.Offset < wipedSize*2 {
			return syscall.EIO
		}
		return nil
	})), testDir)
	keys, raws := fill(t, s)
	clean, err := s.Compact(t.Context(), cutToFirst(s, keys[0]), Deadline)
	require.NoError(t, err)
	require.True(t, clean)
	require.False(t, onDisk(t, fs, raws[0]))
	require.Equal(t, narrowed(raws[0]), read(t, s, keys[0], everySlot))
}

func TestReadsThatRaceWipesFindNoDamage(t *testing.T) {
	s := open(t, vfs.Default, t.TempDir())
	keys, raws := fill(t, s)
	var (
		reading atomic.Int32
		readers sync.WaitGroup
	)
	for range 2 {
		readers.Go(func() {
			for i := reading.Load(); i >= 0; i = reading.Load() {
				got := read(t, s, keys[i], everySlot)
				assert.True(t, bytes.Equal(got, raws[i]) || bytes.Equal(got, narrowed(raws[i])))
			}
		})
	}
	for i, key := range keys {
		reading.Store(int32(i))
		_, err := s.Compact(t.Context(), cutToFirst(s, key), Deadline)
		assert.NoError(t, err)
	}
	reading.Store(-1)
	readers.Wait()
	require.False(t, slices.ContainsFunc(s.List(), func(h Held) bool { return h.Damaged }))
}

// A wipe leaves a file's size as it was, and a start trusts what the saved table says of such a file.
func TestNoPowerLossLeavesAWipedShardInTheSavedTable(t *testing.T) {
	t.Run("with room", func(t *testing.T) { cutPowerInAWipe(t, nil) })
	t.Run("with no room for the table", func(t *testing.T) { cutPowerInAWipe(t, syscall.ENOSPC) })
}

func cutPowerInAWipe(t *testing.T, savingFails error) {
	var (
		mu      sync.Mutex
		crashes []*disktest.Disk
		armed   atomic.Bool
	)
	disk, random := disktest.New(), rand.New(rand.NewPCG(1, 2))
	s := openAsLarge(t, disk, 1, nil)
	require.NoError(t, s.AwaitLoaded(t.Context()))
	keys, _ := fill(t, s)
	require.NoError(t, s.Close())

	s = openAsLarge(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if armed.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}
		if armed.Load() && op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "flush-") {
			return savingFails
		}
		return nil
	})), saveSegments, nil)
	require.NoError(t, s.AwaitLoaded(t.Context()))
	require.True(t, s.awaitSave())
	removed := map[Key]fate{keys[7]: {removed: true}}
	armed.Store(true)
	enforce(t, s, removed, Deadline)
	armed.Store(false)
	require.Less(t, s.Compacted(), uint64(2*wipedSize), "it was wiped, and not rewritten")

	mu.Lock()
	defer mu.Unlock()
	for _, crashed := range append(crashes, disk.CrashClone(vfs.CrashCloneCfg{})) {
		after := openAsLarge(t, crashed, saveSegments, nil)
		require.NoError(t, after.AwaitLoaded(t.Context()))
		for _, key := range keys {
			require.NoError(t, after.NewReader().Check(key, func() refset.Slots { return nil }))
			require.True(t, after.Has(key) || removed[key].removed)
		}
		require.False(t, slices.ContainsFunc(after.List(), func(h Held) bool { return h.Damaged }))
		require.NoError(t, after.Close())
	}
}
