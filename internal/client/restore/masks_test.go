//go:build linux

package restore_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func asMount(e tree.Entry) tree.Entry {
	e.ChangeTime = tree.MountPoint
	return e
}

func TestDeleteWorksInAVolumeThatHeldOnlyVolumes(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest)
	mountSmall(t, dest+"/ana")
	g.madeOf("/tank")
	write(t, dest, map[string]string{"new": "", "bob/new": ""})
	rollBack := func(inode uint64, volume string) error {
		top := asMount(folder("", 0o755))
		top.Inode = inode
		_, err := g.rollBack(t, g.saveUnder(top, asMount(folder(volume, 0o755))), dest, client.RestoreOptions{Delete: true})
		return err
	}
	inode := statOf(t, dest).Ino
	require.Error(t, rollBack(inode+1, "ana"))
	require.Error(t, rollBack(inode, "bob"))
	require.FileExists(t, dest+"/new", "those were other mounts")
	require.NoError(t, rollBack(inode, "ana"))
	require.NoFileExists(t, dest+"/new")
}

func TestDeleteTellsAVolumeThatLedToVolumesFromAMask(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest)
	mountSmall(t, dest+"/home/ana")
	g.madeOf("/tank")
	write(t, dest, map[string]string{"new": "", "home/bob/new": ""})
	rollBack := func(inode uint64, volume string) error {
		top, home := asMount(folder("", 0o755)), folder("home", 0o755)
		top.Inode, home.Inode = statOf(t, dest).Ino, inode
		_, err := g.rollBack(t, g.saveUnder(top, home, asMount(folder(volume, 0o755)), g.file(volume+"/f", nil)), dest, client.RestoreOptions{Delete: true})
		return err
	}
	inode := statOf(t, dest+"/home").Ino
	require.Error(t, rollBack(inode+1, "home/ana"))
	require.Error(t, rollBack(inode, "home/bob"))
	require.FileExists(t, dest+"/new")
	require.FileExists(t, dest+"/home/bob/new")
	require.NoError(t, rollBack(inode, "home/ana"))
	require.Equal(t, map[string]string{"home": "/", "home/ana": "/", "home/ana/f": ""}, contents(t, dest))
}

func TestDeleteWorksInAHiddenTopThatIsChosenByName(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest)
	write(t, dest, map[string]string{"new": ""})
	options := client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{dest}}}
	told, err := g.rollBack(t, g.saveUnder(asMount(folder("", 0o755))), dest, options)
	require.NoError(t, err)
	require.Equal(t, []string{"delete new"}, told)
}

// modeUnderMask rolls a folder of mode 750 back to a mask that held another mount, and returns its mode.
func modeUnderMask(t *testing.T, mask tree.Entry) os.FileMode {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/srv")
	write(t, dest, map[string]string{"home/ana/thesis": ""})
	require.NoError(t, os.Chmod(dest+"/home", 0o750))
	_, err := g.rollBack(t, g.save(asMount(mask), asMount(folder("home/ana", 0o755))), dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	info, err := os.Stat(dest + "/home")
	require.NoError(t, err)
	return info.Mode().Perm()
}

func TestAFolderDoesNotTakeTheModeOfAClosedMask(t *testing.T) {
	require.Equal(t, os.FileMode(0o750), modeUnderMask(t, folder("home", 0)))
}

func TestKnownBug_C99AFolderTakesTheModeOfAnOpenMask(t *testing.T) {
	knowntest.Expect(t, modeUnderMask(t, folder("home", 0o755)) == 0o750, "a rollback leaves the mode of a folder that a mount hid")
}

func TestAnEmptyFileIsNotReplacedByAMaskOfAnotherKind(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/etc")
	mask := asMount(folder("flag", 0o666))
	mask.Kind = tree.FIFO
	write(t, dest, map[string]string{"flag": ""})
	_, err := g.client("").Restore(t.Context(), g.save(mask), dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, "an empty mount hid")
	info, err := os.Lstat(dest + "/flag")
	require.NoError(t, err)
	require.True(t, info.Mode().IsRegular())
}
