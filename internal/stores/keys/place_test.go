package keys

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func likeZFS(vfs.File) overwriting { return overwriting{copiedBy: "ZFS"} }

// likeBtrfs writes in place only to a file that was empty when it was asked to.
func likeBtrfs(file vfs.File) overwriting {
	if info, _ := file.Stat(); info.Size() > 0 {
		return overwriting{"btrfs", true}
	}
	return overwriting{}
}

func diskWithShard(t *testing.T, disk *disktest.Disk, dir string, id vault.BackupID) *disktest.Disk {
	require.NoError(t, disk.MkdirAll(dir, 0o700))
	_, err := Place{FS: disk, Dir: dir, Former: dir}.Prepare()
	require.NoError(t, err)
	_, err = openSlots(t, disk, dir).store([]Slot{{Backup: id, Secret: 1}})
	require.NoError(t, err)
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

func TestR14_OnlyANewNodeRefusesADiskThatKeepsOldBytes(t *testing.T) {
	place := Place{FS: vfs.NewMem(), Dir: "/data/keys", Former: "/data/keys", overwrite: likeZFS}
	for range 2 {
		_, err := place.Prepare()
		require.ErrorIs(t, err, vault.Invalid)
		require.ErrorContains(t, err, "ZFS never writes in place")
	}
	accepting, upgraded := place, place
	accepting.AcceptCopies, upgraded.FS = true, diskWithShard(t, disktest.New(), place.Dir, vault.BackupID{1})
	for _, serves := range []Place{accepting, upgraded} {
		copiedBy, err := serves.Prepare()
		require.NoError(t, err)
		require.Equal(t, "ZFS", copiedBy)
	}
}

func TestR14_SlotsThatMoveSurviveAPowerCutAtEveryStep(t *testing.T) {
	for name, place := range map[string]Place{
		"to a new file on btrfs": {Dir: "/data/keys", Former: "/data/keys", overwrite: likeBtrfs},
		"to another folder":      {Dir: "/keys", Former: "/data/keys"},
	} {
		t.Run(name, func(t *testing.T) {
			want := []vault.BackupID{{1}, {2}}
			disk := diskWithShard(t, diskWithShard(t, disktest.New(), place.Former, want[0]), place.Dir, want[1])
			var images []*disktest.Disk
			place.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{}))
				return nil
			}))
			_, err := place.Prepare()
			require.NoError(t, err)
			for _, image := range append(images, disk) {
				place.FS = image
				copiedBy, err := place.Prepare()
				require.NoError(t, err)
				require.Empty(t, copiedBy)
				require.ElementsMatch(t, want, openSlots(t, image, place.Dir).backups())
				left, err := image.List(place.Former)
				require.NoError(t, err)
				require.Subset(t, []string{slotFileName}, left)
				require.Equal(t, place.Dir == place.Former, len(left) == 1)
			}
		})
	}
}

func TestR14_SlotsThatHaveMovedAreWipedWhereTheyWere(t *testing.T) {
	disk := diskWithShard(t, disktest.New(), "/data/keys", vault.BackupID{1})
	require.NoError(t, disk.MkdirAll("/blocks", 0o700))
	require.NoError(t, disk.Link("/data/keys/slots", "/blocks/slots"))
	_, err := Place{FS: disk, Dir: "/keys", Former: "/data/keys"}.Prepare()
	require.NoError(t, err)
	require.Empty(t, openSlots(t, disk, "/blocks").backups())
}
