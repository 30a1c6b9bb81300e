package highwater

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func open(t *testing.T, fs vfs.FS) *Mark {
	t.Helper()
	m, err := Open(fs, "/state")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, m.Close()) })
	return m
}

func TestR16_AMarkIsDurableAndFallsOnlyByAReset(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	require.NoError(t, m.Raise(Level{Removed: 7}))
	require.NoError(t, m.Raise(Level{Removed: 3}))
	require.NoError(t, m.Reset(Level{Removed: 5}))
	m = open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.EqualValues(t, 7, m.Value().Removed)
	require.NoError(t, m.Reset(Level{Removed: 5}))
	require.EqualValues(t, 5, m.Value().Removed)
}

func TestOneSyncCoversEveryEarlierRemoval(t *testing.T) {
	disk := disktest.NewCached()
	m := open(t, disk)
	require.NoError(t, m.Raise(Level{Removed: 1000}))
	disk.Failing.Store(true)
	require.NoError(t, m.Raise(Level{Removed: 999}))
	require.Error(t, m.Raise(Level{Removed: 1001}))
	require.Error(t, m.Raise(Level{Removed: 1001}), "a mark that was not stored counts as stored")
	disk.Failing.Store(false)
	require.NoError(t, open(t, disk).Raise(Level{Removed: 1001}))
	require.EqualValues(t, 1001, open(t, disk.Medium).Value().Removed)
}

func TestARottenMarkProvesNothing(t *testing.T) {
	disk := vfs.NewMem()
	m := open(t, disk)
	require.NoError(t, m.Raise(Level{Removed: 7}))
	_, err := m.file.WriteAt([]byte{0xff}, 2)
	require.NoError(t, err)
	require.Zero(t, open(t, disk).Value())
}

func TestANotedLevelIsDurableAfterTheNextRaise(t *testing.T) {
	disk, level := disktest.New(), Level{Removed: 1, Committed: 9, Founded: true}
	m := open(t, disk)
	require.NoError(t, m.Note(level))
	require.Equal(t, level, open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})).Value())
	require.NoError(t, m.Raise(Level{Removed: 1}))
	require.Equal(t, level, open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Value())
}

func TestAMarkOfVersionOneIsOfACellThatHasServed(t *testing.T) {
	disk := vfs.NewMem()
	require.NoError(t, disk.MkdirAll("/state", 0o700))
	file, err := disk.Create("/state/"+fileName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	raw := binary.BigEndian.AppendUint64([]byte{1}, 7)
	_, err = file.Write(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
	require.NoError(t, errors.Join(err, file.Close()))
	for range 2 {
		require.Equal(t, Level{Removed: 7, Founded: true}, open(t, disk).Value())
	}
}

func TestAMarkOfVersionTwoKeepsItsCounts(t *testing.T) {
	disk, level := vfs.NewMem(), Level{Removed: 7, Committed: 9, Packs: 4, Founded: true}
	require.NoError(t, disk.MkdirAll("/state", 0o700))
	file, err := disk.Create("/state/"+fileName, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	raw := level.Append([]byte{2})[:26]
	_, err = file.Write(binary.BigEndian.AppendUint32(raw, crc32.ChecksumIEEE(raw)))
	require.NoError(t, errors.Join(err, file.Close()))
	for range 2 {
		require.Equal(t, level, open(t, disk).Value())
	}
}

func TestR16_AMarkTakesUpANewEraWithItsFirstChange(t *testing.T) {
	for _, change := range []Level{{Removed: 2}, {Committed: 3}, {Protected: [2]uint64{0, 9}}} {
		disk := disktest.New()
		require.NoError(t, open(t, disk).Raise(Level{Removed: 4, Committed: 5}))
		m := open(t, disk)
		require.NoError(t, m.Reset(Level{Removed: 1, Committed: 2, Era: 1}))
		require.NoError(t, m.Raise(Level{Removed: 1, Packs: 7}))
		require.Zero(t, m.Value().Era)
		require.NoError(t, m.Raise(change))
		require.EqualValues(t, 1, open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Value().Era)
	}
}

// An earlier release, started on old disks, overwrites a mark unless it finds its own checksum under a version that it does not know.
func TestR16_NoReleaseTakesALaterOnesMarkForARottenOne(t *testing.T) {
	disk := vfs.NewMem()
	m, raw := open(t, disk), make([]byte, recordBytes)
	require.NoError(t, m.Raise(Level{Removed: 7, Committed: 9, Era: 1}))
	_, err := m.file.ReadAt(raw, 0)
	require.NoError(t, err)
	require.Equal(t, crc32.ChecksumIEEE(raw[:9]), binary.BigEndian.Uint32(raw[9:]))
	later := append([]byte{version + 1}, raw[1:9]...)
	_, err = m.file.WriteAt(binary.BigEndian.AppendUint32(later, crc32.ChecksumIEEE(later)), 0)
	require.NoError(t, err)
	_, err = Open(disk, "/state")
	require.ErrorContains(t, err, "not known to this release")
}

func TestR16_AMarkTellsOfAnotherAtItsPathAndLeavesThatAlone(t *testing.T) {
	for name, mounted := range map[string]*Level{"higher": {Removed: 7}, "equal": {}, "none": nil} {
		dir, late := t.TempDir()+"/state", t.TempDir()
		if mounted != nil {
			other, err := Open(vfs.Default, late)
			require.NoError(t, err)
			require.NoError(t, errors.Join(other.Raise(*mounted), other.Close()))
		}
		m, err := Open(vfs.Default, dir)
		require.NoError(t, err)
		require.NoError(t, m.Check())
		require.NoError(t, errors.Join(os.Rename(dir, dir+".hidden"), os.Rename(late, dir)))

		require.ErrorIs(t, m.Check(), folder.ErrDisplaced, name)
		require.ErrorIs(t, m.Raise(Level{Removed: 1}), folder.ErrDisplaced, name)
		require.NoError(t, m.Close())
		m, err = Open(vfs.Default, dir)
		require.NoError(t, err)
		require.Equal(t, *cmp.Or(mounted, new(Level)), m.Value(), name)
		require.NoError(t, m.Close())
	}
}

// mountable is a disk that can be exchanged under its open files.
type mountable struct{ vfs.FS }

func TestAMarkTellsAFailingDiskFromOneThatIsMountedAgain(t *testing.T) {
	stored, failures := disktest.New(), 0
	disk := &mountable{errorfs.Wrap(stored, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt && failures > 0 {
			failures--
			return errorfs.ErrInjected
		}
		return nil
	}))}
	m := open(t, disk)
	failures = 1
	require.NoError(t, m.Check(), "a failure that passes")
	failures = 100
	require.ErrorIs(t, m.Check(), errorfs.ErrInjected)
	require.NotErrorIs(t, m.Check(), folder.ErrDisplaced)
	disk.FS = stored
	require.ErrorIs(t, m.Check(), folder.ErrDisplaced)
}
