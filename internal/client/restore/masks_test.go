//go:build linux

package restore_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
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
	require.ErrorContains(t, rollBack(inode+1, "ana"), "may have hidden this")
	require.ErrorContains(t, rollBack(inode, "bob"), "may have hidden this")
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

func modeOf(t *testing.T, path string) os.FileMode {
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info.Mode().Perm()
}

// modesAfter rolls home and home/ana back from the modes 750 and 700, and returns theirs.
func modesAfter(t *testing.T, g *gateways, dest string, paths []string, entries ...tree.Entry) [2]os.FileMode {
	g.madeOf("/srv")
	write(t, dest, map[string]string{"home/ana/thesis": "", "home/ana/bound/new": "", "home/bob/new": ""})
	require.NoError(t, os.Chmod(dest+"/home", 0o750))
	require.NoError(t, os.Chmod(dest+"/home/ana", 0o700))
	_, err := g.rollBack(t, g.save(entries...), dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: paths}})
	require.NoError(t, err)
	return [2]os.FileMode{modeOf(t, dest+"/home"), modeOf(t, dest+"/home/ana")}
}

var modesLeft, modesRestored = [2]os.FileMode{0o750, 0o700}, [2]os.FileMode{0o755, 0o755}

func TestAFolderDoesNotTakeTheModeOfAClosedMask(t *testing.T) {
	modes := modesAfter(t, newGateways(t), t.TempDir(), nil, asMount(folder("home", 0)), asMount(folder("home/ana", 0o755)))
	require.Equal(t, modesLeft, modes)
}

func TestFoldersTakeTheModesOfAMountOnlyIfItHeldSomethingOfItsOwn(t *testing.T) {
	g := newGateways(t)
	home, ana, bound := asMount(folder("home", 0o755)), folder("home/ana", 0o755), asMount(folder("home/ana/bound", 0o755))
	inBound, own := g.file("home/ana/bound/file", []byte("a")), g.file("home/own", []byte("b"))
	for name, test := range map[string]struct {
		want    [2]os.FileMode
		paths   []string
		entries []tree.Entry
	}{
		"a mount":              {modesLeft, nil, []tree.Entry{home, asMount(ana)}},
		"the way to a mount":   {modesLeft, nil, []tree.Entry{home, ana, bound, inBound, g.file("later", nil)}},
		"and a lost+found":     {modesLeft, nil, []tree.Entry{home, ana, bound, folder("home/lost+found", 0o700)}},
		"but chosen by name":   {modesRestored, []string{"home"}, []tree.Entry{home, ana, bound, inBound}},
		"and a file":           {modesRestored, nil, []tree.Entry{home, ana, bound, inBound, own}},
		"an empty folder":      {modesRestored, nil, []tree.Entry{home, ana}},
		"which a mount trails": {modesRestored, nil, []tree.Entry{home, ana, asMount(folder("home/bob", 0o755))}},
	} {
		require.Equal(t, test.want, modesAfter(t, g, t.TempDir(), test.paths, test.entries...), name)
	}
}

func TestAVolumeTakesTheModeOfAnEmptyMountOnlyIfItIsThatMount(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest+"/home")
	home := asMount(folder("home", 0o755))
	home.Inode = statOf(t, dest+"/home").Ino + 1
	require.Equal(t, modesLeft, modesAfter(t, g, dest, nil, home))
	home.Inode--
	require.Equal(t, [2]os.FileMode{0o755, 0o700}, modesAfter(t, g, dest, nil, home))
}

// The backup of such a mask is like that of a real volume, whose mode must come back.
func TestKnownBug_C99AFolderTakesTheModeOfAMaskWithAFile(t *testing.T) {
	g := newGateways(t)
	modes := modesAfter(t, g, t.TempDir(), nil, asMount(folder("home", 0o755)), g.file("home/scratch", []byte("a")))
	knowntest.Expect(t, modes == modesLeft, "a rollback leaves the mode of a folder that a mount hid")
}

// The mask is marked, but not the mount in it, since that was named: see TestANamedFolderInAMaskThatLeadsToAMountIsMarked.
func TestKnownBug_C123_TheWayToANamedMountTakesTheModesOfItsMask(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	coverage := g.madeOf("/srv")
	coverage.Mounts = []*api.Mount{{Point: []byte("/srv/home/ana/bound")}}
	manifest := g.manifest.Load()
	manifest.Paths = append(manifest.Paths, []byte("/srv/home/ana/bound"))
	id := g.save(asMount(folder("home", 0o755)), folder("home/ana", 0o755), folder("home/ana/bound", 0o755), g.file("home/ana/bound/file", []byte("a")))
	write(t, dest, map[string]string{"home/ana/thesis": ""})
	require.NoError(t, os.Chmod(dest+"/home", 0o750))
	require.NoError(t, os.Chmod(dest+"/home/ana", 0o700))
	_, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.FileExists(t, dest+"/home/ana/thesis")
	modes := [2]os.FileMode{modeOf(t, dest+"/home"), modeOf(t, dest+"/home/ana")}
	knowntest.Expect(t, modes == modesLeft, "a rollback leaves the modes of the folders that led through a mask to another mount")
}

func TestAnEmptyFileDoesNotTakeTheModeOfAnEmptyFileThatHidIt(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/etc")
	mask := asMount(g.file("flag", nil))
	mask.Mode = 0o666
	id := g.save(mask)
	write(t, dest, map[string]string{"flag": ""})
	require.NoError(t, os.Chmod(dest+"/flag", 0o600))
	_, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.EqualValues(t, 0o600, modeOf(t, dest+"/flag"))

	_, err = g.rollBack(t, id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{"flag"}}})
	require.NoError(t, err)
	require.EqualValues(t, 0o666, modeOf(t, dest+"/flag"))
}

func TestAnEmptyFileThatIsStillMountedIsNamedIfItsModeHasChanged(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/etc")
	write(t, dest, map[string]string{"flag": ""})
	require.NoError(t, os.Chmod(dest+"/flag", 0o666))
	if err := syscall.Mount(dest+"/flag", dest+"/flag", "", syscall.MS_BIND, ""); err != nil {
		t.Skip("this user may not mount a file system:", err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(dest+"/flag", syscall.MNT_DETACH)) })
	saved := asMount(g.file("flag", nil))
	saved.Mode = 0o600
	_, err := g.client("").Restore(t.Context(), g.save(saved), dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, "a file system is mounted there")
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
