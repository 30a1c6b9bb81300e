package keys

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

type emptyLog struct{ rsm.Log }

func (emptyLog) View(read func(rsm.Reader)) { read(new(rsm.Mem)) }

func openSlots(t *testing.T, fs vfs.FS, dir string) *slotFile {
	t.Helper()
	f, err := openSlotFile(fs, dir, &bar{log: emptyLog{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.close()) })
	return f
}

func TestR14_SlotsAreOnDiskAsTheyAreReadAfterAFailedSync(t *testing.T) {
	wiped, added := vault.BackupID{1}, vault.BackupID{2}
	for _, restarts := range []bool{true, false} {
		disk := disktest.NewCached()
		f := openSlots(t, disk, "/keys")
		_, err := f.store([]Slot{{Backup: wiped, Secret: 1}})
		require.NoError(t, err)
		disk.Failing.Store(true)
		_, err = f.store([]Slot{{Backup: added, Secret: 2}})
		require.Error(t, err)
		require.Error(t, f.destroy([]secretName{{backup: wiped}}))
		require.Error(t, f.load())
		require.Contains(t, f.backups(), wiped, "a wipe that failed counts as done")
		disk.Failing.Store(false)

		if restarts {
			f = openSlots(t, disk, "/keys")
		}
		require.NoError(t, f.load())
		require.Equal(t, []vault.BackupID{added}, f.backups())
		require.Equal(t, f.backups(), openSlots(t, disk.Medium, "/keys").backups())
	}
}

func TestAReadThatOutlivesTheSlotsIsSilenceAndNoFaultOfTheDisk(t *testing.T) {
	f, err := openSlotFile(disktest.New(), "/keys", &bar{log: emptyLog{}})
	require.NoError(t, err)
	name := secretName{vault.BackupID{1}, 1}
	_, err = f.store([]Slot{{Backup: name.backup, Secret: name.secret}})
	require.NoError(t, err)
	require.NoError(t, f.close())
	_, found, err := f.read(nil, name)
	require.False(t, found)
	require.ErrorIs(t, err, vault.Unavailable)
	require.NoError(t, f.failing.cause())
}
