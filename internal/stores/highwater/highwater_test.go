package highwater

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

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
	require.NoError(t, m.Raise(7))
	require.NoError(t, m.Raise(3))
	require.NoError(t, m.Reset(5))
	m = open(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	require.EqualValues(t, 7, m.Value())
	require.NoError(t, m.Reset(5))
	require.EqualValues(t, 5, m.Value())
}

func TestOneSyncCoversEveryEarlierRemoval(t *testing.T) {
	disk := disktest.NewCached()
	m := open(t, disk)
	require.NoError(t, m.Raise(1000))
	disk.Failing.Store(true)
	require.NoError(t, m.Raise(999))
	require.Error(t, m.Raise(1001))
	require.Error(t, m.Raise(1001), "a mark that was not stored counts as stored")
	disk.Failing.Store(false)
	require.NoError(t, open(t, disk).Raise(1001))
	require.EqualValues(t, 1001, open(t, disk.Medium).Value())
}

func TestARottenMarkProvesNothing(t *testing.T) {
	disk := vfs.NewMem()
	m := open(t, disk)
	require.NoError(t, m.Raise(7))
	_, err := m.file.WriteAt([]byte{0xff}, 2)
	require.NoError(t, err)
	require.Zero(t, open(t, disk).Value())
}
