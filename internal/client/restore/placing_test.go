//go:build linux

package restore_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestARestoreKilledDuringItsRenamesIsFinishedByTheSameCall(t *testing.T) {
	g := newGateways(t)
	var entries []tree.Entry
	for _, name := range []string{"a", "b", "c"} {
		entries = append(entries, folder(name, 0o755), g.file(name+"/f", []byte(name)))
	}
	id, c := g.save(entries...), g.client("")
	var images []string
	defer func(was func()) { *restore.AfterRename = was }(*restore.AfterRename)
	dest := filepath.Join(t.TempDir(), "dest")
	image := func(of string) string {
		path := filepath.Join(t.TempDir(), "image")
		require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", of, path).Run())
		return path
	}
	*restore.AfterRename = func() { images = append(images, image(dest)) }
	whole, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	*restore.AfterRename = func() {}
	require.Len(t, images, 3)
	want := contents(t, dest)
	finishes := func(path string, options client.RestoreOptions) {
		t.Helper()
		result, err := c.Restore(t.Context(), id, path, options)
		require.NoError(t, err)
		require.Equal(t, []uint64{whole.Files, whole.Bytes}, []uint64{result.Files, result.Bytes})
		require.Equal(t, want, contents(t, path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o751, info.Mode().Perm())
	}
	placed := func(in string) []string {
		found, err := filepath.Glob(in + "/[abc]")
		require.NoError(t, err)
		return found
	}
	for _, path := range images {
		finishes(image(path), client.RestoreOptions{})
		finishes(image(path), client.RestoreOptions{Overwrite: true})
	}

	emptied := image(images[0])
	require.NoError(t, os.RemoveAll(placed(emptied)[0]))
	finishes(emptied, client.RestoreOptions{})

	removed := image(images[1])
	require.NoError(t, os.RemoveAll(placed(removed)[0]))
	finishes(removed, client.RestoreOptions{})

	foreign := image(images[1])
	require.NoError(t, os.WriteFile(foreign+"/mine", nil, 0o600))
	_, err = c.Restore(t.Context(), id, foreign, client.RestoreOptions{})
	require.ErrorContains(t, err, "not empty")

	for name, disturb := range map[string]func(file string) error{
		"removed":            os.Remove,
		"its folder removed": func(file string) error { return os.RemoveAll(filepath.Dir(file)) },
		"overwritten":        func(file string) error { return os.WriteFile(file, []byte("?"), 0o600) },
		"given company":      func(file string) error { return os.WriteFile(file+".foreign", nil, 0o600) },
	} {
		disturbed := image(images[0])
		staged, _ := filepath.Glob(disturbed + "/" + tree.StagingMark + "*/*/f")
		require.NoError(t, disturb(staged[0]), name)
		finishes(disturbed, client.RestoreOptions{})
	}

	edited := image(images[1])
	file := placed(edited)[0] + "/f"
	require.NoError(t, os.WriteFile(file, []byte("new work"), 0o600))
	_, err = c.Restore(t.Context(), id, edited, client.RestoreOptions{})
	require.NoError(t, err)
	kept, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, "new work", string(kept), "nothing is replaced without Overwrite")
}

func TestAResumeJoinsTheStagedNamesOfAnInodeToThoseInPlace(t *testing.T) {
	g := newGateways(t)
	var entries []tree.Entry
	names := []string{"fifo", "file", "symlink"}
	for _, in := range []string{"a", "b", "c"} {
		entries = append(entries, folder(in, 0o755))
		for i, name := range names {
			e := g.file(in+"/"+name, nil)
			switch name {
			case "fifo":
				e.Kind = tree.FIFO
			case "file":
				e = g.file(e.Path, []byte("backup"))
			case "symlink":
				e.Kind, e.Target = tree.Symlink, "file"
			}
			e.Linked, e.Inode, e.Mode = true, uint64(i+1), 0o644
			entries = append(entries, e)
		}
	}
	id, c, dest, image := g.save(entries...), g.client(""), t.TempDir(), t.TempDir()
	copyAll := func(from, to string) {
		require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", from+"/.", to).Run())
	}
	after(t, restore.AfterRename, 3, func() { copyAll(dest, image) })
	_, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	staging, _ := filepath.Glob(image + "/" + tree.StagingMark + "*")

	for _, turn := range [][3]string{{"a", "b", "c"}, {"c", "a", "b"}} {
		for _, fate := range []string{"untouched", "removed", "edited", "replaced"} {
			dest := t.TempDir()
			copyAll(image, dest)
			placed, staged := dest+"/"+turn[0], filepath.Join(dest, filepath.Base(staging[0]))
			for _, in := range turn[1:] {
				require.NoError(t, os.Rename(dest+"/"+in, staged+"/"+in))
				if fate == "removed" {
					require.NoError(t, os.RemoveAll(staged+"/"+in))
				}
			}
			want := "backup"
			if fate == "replaced" {
				require.NoError(t, os.Remove(placed+"/file"))
			}
			if fate == "edited" || fate == "replaced" {
				want = "BACKUP"
				require.NoError(t, os.WriteFile(placed+"/file", []byte(want), 0o644))
			}
			mode := statOf(t, placed+"/file").Mode
			_, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{})
			require.NoError(t, err)
			requireHolds(t, placed+"/file", want)
			require.Equal(t, mode, statOf(t, placed+"/file").Mode, fate)
			requireHolds(t, dest+"/"+turn[1]+"/file", "backup")
			for _, name := range names {
				links := 3
				if name == "file" && want != "backup" {
					links = 2
				}
				require.EqualValues(t, links, statOf(t, dest+"/"+turn[1]+"/"+name).Nlink, "%s, %s", name, fate)
			}
		}
	}
}

func TestARestoreKilledDuringItsRenamesIntoNewVolumesIsFinishedByTheSameCall(t *testing.T) {
	g := newGateways(t)
	linked := g.file("a", []byte("a"))
	linked.Linked = true
	second := linked
	second.Path = "z"
	id := g.save(linked, second, folder("home", 0o711), folder("home/ana", 0o700), g.file("home/ana/f", []byte("f")), g.file("home/g", []byte("g")),
		folder("home/db", 0o750), g.file("home/db/h", []byte("h")), folder("lost+found", 0o700), g.file("lost+found/x", []byte("x")))
	newVolumes := func() string {
		dest := t.TempDir()
		mountSmall(t, dest+"/home")
		mountSmall(t, dest+"/home/db")
		require.NoError(t, os.Mkdir(dest+"/lost+found", 0o700))
		return dest
	}
	var images []string
	defer func(was func()) { *restore.AfterRename = was }(*restore.AfterRename)
	finish := func(dest string, imaged bool) (files uint64) {
		*restore.AfterRename = func() {
			if imaged {
				images = append(images, newVolumes())
				require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", dest+"/.", images[len(images)-1]).Run())
			}
		}
		result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		return result.Files
	}
	dest := newVolumes()
	whole := finish(dest, true)
	require.Len(t, images, 6)
	finish(images[0], true) // a resume is killed too
	for i := 1; i < len(images); i++ {
		require.Equal(t, whole, finish(images[i], false))
		require.Equal(t, contents(t, dest), contents(t, images[i]))
		require.Equal(t, statOf(t, images[i]+"/a").Ino, statOf(t, images[i]+"/z").Ino)
		require.EqualValues(t, 0o750, statOf(t, images[i]+"/home/db").Mode&0o777)
	}
}

func TestAResumeLeavesAPlacedLinkAloneThatAProgramHasRenamed(t *testing.T) {
	g := newGateways(t)
	first := g.file("a", []byte("backup"))
	first.Linked, first.Inode, first.Mode = true, 1, 0o644
	second := first
	second.Path = "b"
	id := g.save(first, second)
	for _, content := range []string{"backup", "edited"} {
		for _, overwrite := range []bool{false, true} {
			dest, image := t.TempDir(), t.TempDir()
			after(t, restore.AfterRename, 1, func() {
				require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", dest+"/.", image).Run())
			})
			_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
			require.NoError(t, err)
			placed, _ := filepath.Glob(image + "/[ab]")
			moved := filepath.Join(t.TempDir(), "moved")
			require.NoError(t, os.Rename(placed[0], moved))
			require.NoError(t, os.WriteFile(moved, []byte(content), 0))
			require.NoError(t, os.Chmod(moved, 0o640))
			_, err = g.client("").Restore(t.Context(), id, image, client.RestoreOptions{Overwrite: overwrite})
			require.NoError(t, err)
			requireHolds(t, moved, content)
			require.EqualValues(t, 0o640, statOf(t, moved).Mode&0o777)
			requireHolds(t, image+"/a", "backup")
			require.Equal(t, statOf(t, image+"/a").Ino, statOf(t, image+"/b").Ino)
		}
	}
}

func TestAResumeRemovesTheEntryThatAKillLeftBesideItsPlace(t *testing.T) {
	g, dest, image := newGateways(t), t.TempDir(), filepath.Join(t.TempDir(), "image")
	id, c := g.save(folder("a", 0o755), g.file("a/f", []byte("saved"))), g.client("")
	require.NoError(t, os.WriteFile(dest+"/a", nil, 0o600))
	defer func(was func()) { *restore.AfterSettingAside = was }(*restore.AfterSettingAside)
	*restore.AfterSettingAside = func() {
		*restore.AfterSettingAside = func() {}
		require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", dest, image).Run())
	}
	_, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	aside, _ := filepath.Glob(image + "/" + tree.AsideMark + "*/f")
	require.Len(t, aside, 1)
	_, err = c.Restore(t.Context(), id, image, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.Equal(t, contents(t, dest), contents(t, image))
}
