//go:build linux

package restore_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// These backups mark their mounts but record no volumes, as those of 0.5.0 do. Newer ones are tested in e2e/backups.

func asMount(e tree.Entry) tree.Entry {
	e.ChangeTime = tree.MountPoint
	return e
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

// modesAfter rolls home and home/ana back from the modes 750 and 700, and returns theirs and the paths that are named.
func modesAfter(t *testing.T, g *gateways, dest string, paths []string, entries ...tree.Entry) ([2]os.FileMode, []string) {
	g.madeOf(dest)
	write(t, dest, map[string]string{"home/ana/thesis": "", "home/ana/bound/new": "", "home/bob/new": ""})
	require.NoError(t, os.Chmod(dest+"/home", 0o750))
	require.NoError(t, os.Chmod(dest+"/home/ana", 0o700))
	options := client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: paths}}
	told, err := g.rollBack(t, g.save(entries...), dest, options)
	var named []string
	for _, line := range told {
		if path, missed := strings.CutPrefix(line, "miss "); missed {
			named = append(named, path)
		}
	}
	require.Equal(t, named == nil, err == nil, err)
	return [2]os.FileMode{modeOf(t, dest+"/home"), modeOf(t, dest+"/home/ana")}, named
}

var modesLeft, modesRestored = [2]os.FileMode{0o750, 0o700}, [2]os.FileMode{0o755, 0o755}

func TestFoldersTakeTheModesOfAMountThatIsGoneOnlyIfItIsChosen(t *testing.T) {
	g := newGateways(t)
	home, ana, bound := asMount(folder("home", 0o755)), folder("home/ana", 0o755), asMount(folder("home/ana/bound", 0o755))
	inBound, own := g.file("home/ana/bound/file", []byte("a")), g.file("home/own", []byte("b"))
	both := []string{"home", "home/ana"}
	for name, test := range map[string]struct {
		want         [2]os.FileMode
		named, paths []string
		entries      []tree.Entry
	}{
		"nothing":            {modesLeft, nil, nil, []tree.Entry{home}},
		"a closed one":       {modesLeft, both[:1], nil, []tree.Entry{asMount(folder("home", 0)), asMount(ana)}},
		"a mount":            {modesLeft, both[:1], nil, []tree.Entry{home, asMount(ana)}},
		"the way to a mount": {modesLeft, both, nil, []tree.Entry{home, ana, bound, inBound, g.file("later", nil)}},
		"and a file":         {modesLeft, both, nil, []tree.Entry{home, ana, bound, inBound, own}},
		"an empty folder":    {modesLeft, both, nil, []tree.Entry{home, ana}},
		"chosen by name":     {modesRestored, nil, []string{"home"}, []tree.Entry{home, ana, bound, inBound}},
	} {
		modes, named := modesAfter(t, g, t.TempDir(), test.paths, test.entries...)
		require.Equal(t, test.want, modes, name)
		require.Equal(t, test.named, named, name)
	}
}

func TestAVolumeTakesTheModeOfAnEmptyMountOnlyIfItIsThatMount(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest+"/home")
	home := asMount(folder("home", 0o755))
	home.Inode = statOf(t, dest+"/home").Ino + 1
	modes, named := modesAfter(t, g, dest, nil, home)
	require.Equal(t, modesLeft, modes)
	require.Empty(t, named)
	home.Inode--
	modes, named = modesAfter(t, g, dest, nil, home)
	require.Equal(t, [2]os.FileMode{0o755, 0o700}, modes)
	require.Empty(t, named)
}

func TestAnOverwriteOfACopyGivesAFolderTheModeOfItsMount(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/srv")
	write(t, dest, map[string]string{"home/file": "later"})
	id := g.save(asMount(folder("home", 0o710)), g.file("home/file", []byte("saved")))
	_, err := g.rollBack(t, id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.EqualValues(t, 0o710, modeOf(t, dest+"/home"))
	require.Equal(t, "saved", contents(t, dest)["home/file"])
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
	require.ErrorContains(t, err, "may have hidden this")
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
	require.ErrorContains(t, err, "may have hidden this")
	info, err := os.Lstat(dest + "/flag")
	require.NoError(t, err)
	require.True(t, info.Mode().IsRegular())
}

func TestDeleteNamesWhatStaysInOneOfSeveralPathsThatWasAMask(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf(dest, "home", "var")
	write(t, dest, map[string]string{"home/ana/thesis": "", "home/lib/rows": "", "var/new": ""})
	id := g.save(asMount(folder("home", 0o755)), folder("home/lib", 0o755), folder("var", 0o755))
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.ErrorContains(t, err, "may have hidden this")
	require.Equal(t, []string{"delete var/new", "miss home/ana", "miss home/lib/rows", "spare home/ana", "spare home/lib/rows"}, told)
	require.FileExists(t, dest+"/home/ana/thesis")
	require.FileExists(t, dest+"/home/lib/rows")

	_, err = g.rollBack(t, id, dest, client.RestoreOptions{Delete: true, ReadOptions: client.ReadOptions{Paths: []string{"home"}}})
	require.NoError(t, err)
	require.NoDirExists(t, dest+"/home/ana")
}
