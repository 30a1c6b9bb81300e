package keys

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/folder"
	"github.com/lockvault/lockvault/internal/base/vault"
)

func TestSlotsThatLoseTheirNameArePutBackAndStopTheNode(t *testing.T) {
	displacements := map[string]func(path string) error{
		"removed":     os.Remove,
		"moved":       func(path string) error { return os.Rename(path, path+".elsewhere") },
		"folder gone": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"replaced": func(path string) error {
			require.NoError(t, os.Remove(path))
			return os.WriteFile(path, nil, 0o600)
		},
	}
	occasions := map[string]func(*slotFile) error{
		"report": (*slotFile).stillNamed,
		"close":  (*slotFile).close,
		"store": func(f *slotFile) error {
			_, err := f.store([]Slot{{Backup: vault.BackupID{2}, Secret: 2}})
			return err
		},
	}
	for how, displace := range displacements {
		for when, notice := range occasions {
			t.Run(how+", "+when, func(t *testing.T) {
				dir := filepath.Join(t.TempDir(), "keys")
				f, err := openSlotFile(vfs.Default, dir, &bar{log: emptyLog{}})
				require.NoError(t, err)
				defer f.file.Close()
				var stopped error
				f.stop = func(why error) { stopped = why }
				_, err = f.store([]Slot{{Backup: vault.BackupID{1}, Secret: 1}})
				require.NoError(t, err)

				require.NoError(t, displace(f.path()))
				require.ErrorIs(t, notice(f), folder.ErrDisplaced)
				require.ErrorIs(t, stopped, folder.ErrDisplaced)
				require.Contains(t, openSlots(t, vfs.Default, dir).backups(), vault.BackupID{1})
			})
		}
	}
}

func TestAFileOfSlotsThatIsCutShortIsNoticed(t *testing.T) {
	f := openSlots(t, vfs.Default, t.TempDir())
	_, err := f.store([]Slot{{Backup: vault.BackupID{1}, Secret: 1}})
	require.NoError(t, err)
	require.False(t, f.cutShort())
	require.NoError(t, os.Truncate(f.path(), SlotSize/2))
	require.True(t, f.cutShort())
	require.NoError(t, f.load())
	require.False(t, f.cutShort())
}
