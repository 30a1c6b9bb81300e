package highwater

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestR16_ANameCountsOnlyWhileTheMarkCoversIt(t *testing.T) {
	disk := disktest.New()
	restart := func() *Mark {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		return open(t, disk)
	}
	m, named := open(t, disk), Names{{Number: 7, Era: 1, Digest: [32]byte{9}}}
	require.NoError(t, m.Raise(Level{Protected: [2]uint64{7}}))
	require.Zero(t, m.Names())
	require.NoError(t, m.Rename(func(vault.Site, uint64) Name { return named[0] }))

	m = restart()
	require.NoError(t, m.Raise(Level{Protected: [2]uint64{8}}))
	require.NoError(t, m.Rename(func(vault.Site, uint64) Name { return Name{} }))
	m = restart()
	require.Equal(t, named, m.Names(), "the earlier entry is still needed")

	require.NoError(t, m.Reset(Level{Protected: [2]uint64{6}}))
	require.Zero(t, restart().Names(), "the power failed between the two writes")
}

func TestR16_NamesThatCannotBeReadProveNothing(t *testing.T) {
	disk := disktest.New()
	m := open(t, disk)
	require.NoError(t, m.Raise(Level{Protected: [2]uint64{7}}))
	require.NoError(t, m.Rename(func(_ vault.Site, number uint64) Name { return Name{Number: number} }))
	raw, err := m.Annex(namesAnnex)
	require.NoError(t, err)
	for _, content := range [][]byte{nil, raw[:9:9], append([]byte{namesVersion + 1}, raw[1:]...)} {
		require.NoError(t, m.SetAnnex(namesAnnex, content))
		require.Zero(t, open(t, disk.CrashClone(vfs.CrashCloneCfg{})).Names())
	}
}

func TestF185_AFullFolderStillTakesAName(t *testing.T) {
	disk, full := disktest.New(), false
	m, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	})), "/state")
	require.NoError(t, err)
	full = true
	require.NoError(t, m.Raise(Level{Protected: [2]uint64{7}}))
	named := Names{{Number: 7, Digest: [32]byte{9}}}
	require.NoError(t, m.Rename(func(vault.Site, uint64) Name { return named[0] }))
	m, err = Open(disk.CrashClone(vfs.CrashCloneCfg{}), "/state")
	require.NoError(t, err)
	require.Equal(t, named, m.Names())
}

func TestF185_AMarkOpensWithNoRoomForItsNames(t *testing.T) {
	m, err := Open(errorfs.Wrap(disktest.New(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if strings.Contains(op.Path, namesAnnex) {
			return syscall.ENOSPC
		}
		return nil
	})), "/state")
	require.NoError(t, err)
	require.NoError(t, m.Raise(Level{Protected: [2]uint64{7}}))
	require.ErrorIs(t, m.Rename(func(vault.Site, uint64) Name { return Name{Number: 7} }), syscall.ENOSPC)
}
