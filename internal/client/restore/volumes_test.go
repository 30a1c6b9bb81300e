//go:build linux

package restore_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	mountXFS     = `truncate -s 300M image; mkfs.xfs -q image; mkdir disk; mount -o loop image disk; `
	mountOverlay = `mkdir -p disk/lower disk/upper disk/work dest; mount -t overlay overlay -o lowerdir=disk/lower,upperdir=disk/upper,workdir=disk/work dest`
	makeProject  = `mkdir -p disk/ana/a disk/ana/b; xfs_io -c "chproj -R 42" -c "chattr -D +P" disk/ana`
)

// mounted returns a new folder in which a script has mounted "dest", "disk" or "thin".
func mounted(t *testing.T, script string) string {
	dir := t.TempDir()
	t.Cleanup(func() {
		for _, name := range []string{"dest", "disk", "thin"} {
			_ = syscall.Unmount(dir+"/"+name, syscall.MNT_DETACH)
		}
	})
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", `test $(id -u) = 0; cd "$0"; `+script, dir).CombinedOutput(); err != nil {
		t.Skipf("this needs root, loop devices and the file systems' tools: %s", output)
	}
	return dir
}

func (g *gateways) links(paths ...string) (entries []tree.Entry) {
	e := g.file("", []byte("shared"))
	for _, path := range paths {
		e.Path, e.Linked, e.Inode = path, true, 7
		entries = append(entries, e)
	}
	return entries
}

func TestHardLinksInAQuotaProjectStayJoined(t *testing.T) {
	g, dest := newGateways(t), mounted(t, mountXFS+makeProject+`; mkdir disk/bob; xfs_io -c "chproj 43" -c "chattr +P" disk/bob`)+"/disk"
	id := g.save(append(g.links("ana/a/f", "ana/b/f", "bob/f"), folder("ana", 0o755), folder("ana/a", 0o755), folder("ana/b", 0o755), folder("bob", 0o755))...)
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, `all is restored but 1 path: "bob/f"`, "no link joins two projects")
	require.Equal(t, map[string]string{"ana": "/", "ana/a": "/", "ana/a/f": "shared", "ana/b": "/", "ana/b/f": "shared", "bob": "/", "bob/f": "shared"}, contents(t, dest))
	require.Equal(t, statOf(t, dest+"/ana/a/f").Ino, statOf(t, dest+"/ana/b/f").Ino)
}

// limitFiles lowers the limit on open files until the test ends.
func limitFiles(t *testing.T, most uint64) {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: most, Max: limit.Max}))
	t.Cleanup(func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) })
}

func TestAQuotaProjectMayHaveMoreChangedFoldersThanTheLimitOnOpenFiles(t *testing.T) {
	g, dest := newGateways(t), mounted(t, mountXFS+makeProject+`; cd disk/ana; rmdir a b; mkdir $(seq 1100)`)+"/disk"
	entries, want := []tree.Entry{folder("ana", 0o755)}, map[string]string{"ana": "/"}
	for i := range 1100 {
		path := fmt.Sprint("ana/", i+1)
		entries = append(entries, folder(path, 0o755), g.file(path+"/f", nil))
		want[path], want[path+"/f"] = "/", ""
	}
	id := g.save(entries...)
	limitFiles(t, 1024)
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.Equal(t, want, contents(t, dest))
}

// XFS lets a project's file have a name outside all projects, but not the other way round.
func TestAHardLinkThatCannotBeMadeIsNamed(t *testing.T) {
	for name, newDest := range map[string]func(*testing.T) string{
		"out of a quota project": func(t *testing.T) string { return mounted(t, mountXFS+makeProject) + "/disk" },
		"across a mount":         func(t *testing.T) string { dest := t.TempDir(); mountSmall(t, dest+"/ana"); return dest },
	} {
		t.Run(name, func(t *testing.T) {
			g, dest := newGateways(t), newDest(t)
			var missed []string
			options := client.RestoreOptions{Overwrite: true, Missed: func(path string, _ error) { missed = append(missed, path) }}
			_, err := g.client("").Restore(t.Context(), g.save(append(g.links("ana/f", "f"), folder("ana", 0o755))...), dest, options)
			require.ErrorIs(t, err, restore.ErrPathsMissed)
			require.ErrorContains(t, err, `not a hard link to "ana/f"`)
			require.Equal(t, []string{"f"}, missed)
			requireHolds(t, dest+"/f", "shared")
			requireHolds(t, dest+"/ana/f", "shared")
			require.Empty(t, restore.Staged(dest))
		})
	}
}

func TestHardLinksThatTwoMountsShowAreNotCalledParted(t *testing.T) {
	g, dest := newGateways(t), mounted(t, `mkdir disk dest; mount --bind disk dest`)
	id := g.save(append(g.links("dest/f", "dest/g", "disk/f", "disk/g"), folder("dest", 0o755), folder("disk", 0o755))...)
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
}

// What a kill in a second round leaves is made by hand: a mark in the staging, and a staging at the marked place.
func TestAResumeRemovesTheHiddenFoldersOfASecondRound(t *testing.T) {
	g, dest, options := newGateways(t), t.TempDir(), client.RestoreOptions{Overwrite: true}
	id := g.save(folder("ana", 0o755), folder("ana/a", 0o755), g.file("ana/a/f", []byte("saved")))
	write(t, dest, map[string]string{"ana/a/f": "later"})
	ctx, interrupt := context.WithCancel(t.Context())
	after(t, restore.AfterRename, 1, interrupt)
	_, err := g.client("").Restore(ctx, id, dest, options)
	require.ErrorIs(t, err, context.Canceled)
	stagings, err := filepath.Glob(dest + "/" + tree.StagingMark + "*")
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(stagings[0]+"/ana/a", 0o700))
	write(t, dest+"/ana/a/"+filepath.Base(stagings[0]), map[string]string{"old": "replaced"})

	_, err = g.client("").Restore(t.Context(), id, dest, options)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"ana": "/", "ana/a": "/", "ana/a/f": "saved"}, contents(t, dest))
}

func TestAFolderThatWasDeletedFromAnOverlayGetsItsTimeBack(t *testing.T) {
	g, dest := newGateways(t), mounted(t, mountXFS+`mkdir -p disk/lower/a/d; `+mountOverlay+`; rmdir dest/a/d`)+"/dest"
	_, err := g.client("").Restore(t.Context(), g.save(folder("a", 0o755), folder("a/d", 0o755)), dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	require.Equal(t, savedTime.UnixNano(), statOf(t, dest+"/a/d").Mtim.Nano())
}

// mountThin's disk has room for the volume's own records and the first files. The rest fail only as they are written back.
const mountThin = `mkdir thin disk; mount -t tmpfs -o size=16M thin thin; truncate -s 100M thin/image
	mkfs.ext4 -q -b 4096 -J size=4,location=2M -N 1000 thin/image; fallocate -l 12M thin/image; mount -o loop thin/image disk; `

func TestAWriteThatFailsAsItIsWrittenBackFailsTheRestore(t *testing.T) {
	for folder, script := range map[string]string{"dest": mountThin + mountOverlay, "disk": mountThin} {
		g, dest := newGateways(t), mounted(t, script)+"/"+folder
		var entries []tree.Entry
		for i := range 200 {
			entries = append(entries, g.file(fmt.Sprint("a", i), nil))
		}
		large := g.file("", random(1, 200<<10))
		for i := range 150 {
			large.Path = fmt.Sprint("z", i)
			entries = append(entries, large)
		}
		_, err := g.client("").Restore(t.Context(), g.save(entries...), dest, client.RestoreOptions{})
		require.ErrorContains(t, err, "to the disk", folder)
		require.NoFileExists(t, dest+"/z149")
	}
}

func TestAnotherFilesFailedWriteDoesNotFailTheRestore(t *testing.T) {
	g, dir := newGateways(t), mounted(t, mountThin+`fallocate -l 40M disk/table; sync -f disk
		if dd if=/dev/urandom of=disk/table bs=1M count=40 conv=notrunc,fsync; then exit 1; fi
		rm disk/table; mount -o remount,size=200M thin`)
	var entries []tree.Entry
	want := map[string]string{}
	for i := range 100 {
		name := fmt.Sprint(i)
		entries, want[name] = append(entries, g.file(name, []byte(name))), name
	}
	_, err := g.client("").Restore(t.Context(), g.save(entries...), dir+"/disk/out", client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, want, contents(t, dir+"/disk/out"))
}
