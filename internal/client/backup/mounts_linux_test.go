package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

var mayMount = needtest.MayMount

func mount(t *testing.T, from, at, kind string, flags uintptr, options string) (unmount func()) {
	require.NoError(t, os.MkdirAll(at, 0o755))
	require.NoError(t, unix.Mount(from, at, kind, flags, options))
	unmount = sync.OnceFunc(func() { require.NoError(t, unix.Unmount(at, unix.MNT_DETACH)) })
	t.Cleanup(unmount)
	return unmount
}

func mountMemory(t *testing.T, at string) func() { return mount(t, "memory", at, "tmpfs", 0, "") }

// paths backs up with a filter, and returns the notes as "kind path".
func (g *gateway) paths(filter source.Filter, adjust func(*Job, *source.Disk), paths ...string) (notes []string) {
	g.t.Helper()
	disk, err := source.OpenDisk(paths, filter)
	require.NoError(g.t, err)
	defer disk.Close()
	job := g.job()
	job.Tree, job.Paths, job.Note = disk, disk.Named(), func(n Note) {
		if !isAboutTempDir(g.t, n) {
			notes = append(notes, n.Kind.String()+" "+n.Path)
		}
	}
	if adjust != nil {
		adjust(job, disk)
	}
	result, err := Run(g.t.Context(), job)
	require.NoError(g.t, err)
	require.Equal(g.t, result.Unreadable+result.Torn > 0, g.backups[len(g.backups)-1].incomplete)
	return notes
}

// isAboutTempDir reports whether a note takes the random digits of t.TempDir for a time, as they are in one run of 8,000.
func isAboutTempDir(t testing.TB, n Note) bool {
	part, found := strings.CutPrefix(n.Reason, `policies take "`)
	part, _, _ = strings.Cut(part, `"`)
	return found && strings.HasSuffix(filepath.Dir(t.TempDir()), part)
}

func accept(job *Job, _ *source.Disk) { job.AllowEmpty = true }

// settle lets the stamps of what was just written count.
func settle() { time.Sleep(30 * time.Millisecond) }

func TestR17_AMountThatIsGoneMakesBackupsIncompleteUntilThatIsAccepted(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, how := range []string{"unmounted", "bound", "folder removed too", "another in its place", "above the path", "older parent", "unusable parent"} {
		t.Run(how, func(t *testing.T) {
			g, dir := newGateway(t, 1024), t.TempDir()
			share, paths := filepath.Join(dir, "srv/share"), []string{filepath.Join(dir, "srv")}
			writeFiles(t, dir, map[string]string{"srv/local": "1", "etc/f": "2"})
			if how == "above the path" {
				writeFiles(t, share, map[string]string{"ana/.profile": "from before the disk was added"})
				paths = []string{filepath.Join(dir, "etc"), filepath.Join(share, "ana")}
			}
			var unmount func()
			if how == "bound" {
				unmount = mount(t, t.TempDir(), share, "", unix.MS_BIND, "")
			} else {
				unmount = mountMemory(t, share)
			}
			writeFiles(t, share, map[string]string{"ana/doc": "3"})
			settle()
			require.Empty(t, g.paths(source.Filter{}, nil, paths...))
			switch unmount(); how {
			case "folder removed too":
				require.NoError(t, os.Remove(share))
			case "another in its place":
				mount(t, t.TempDir(), share, "", unix.MS_BIND, "")
			case "unusable parent":
				g.backups[0].manifest = &api.Manifest{Coverage: &api.Coverage{Mounts: g.backups[0].manifest.Coverage.Mounts}}
			case "older parent":
				g.backups[0].manifest.Coverage = nil
			}
			for range 2 {
				require.Equal(t, []string{"unreadable " + share}, g.paths(source.Filter{}, nil, paths...))
			}
			require.Empty(t, g.paths(source.Filter{}, accept, paths...))
			require.Empty(t, g.paths(source.Filter{}, nil, paths...))
		})
	}
}

func TestR17_ANamedFolderThatAMissingMountLeavesEmptyCostsOnlyItsOwnFiles(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, how := range []string{"unmounted", "another in its place", "above the path", "below the path", "older parent"} {
		t.Run(how, func(t *testing.T) {
			g, dir := newGateway(t, 1024), t.TempDir()
			etc, point, named := dir+"/etc", dir+"/srv/home", dir+"/srv/home"
			switch how {
			case "above the path":
				named += "/ana"
			case "below the path":
				named = dir + "/srv"
			}
			require.NoError(t, os.MkdirAll(named, 0o755))
			unmount := mountMemory(t, point)
			writeFiles(t, dir, map[string]string{"etc/f": "1", "srv/home/ana/doc": "2"})
			settle()
			require.Empty(t, g.paths(source.Filter{}, nil, etc, named))
			alone := newGateway(t, 1024)
			require.Empty(t, alone.paths(source.Filter{}, nil, named))
			switch unmount(); how {
			case "another in its place":
				mount(t, t.TempDir(), point, "", unix.MS_BIND, "")
			case "below the path":
				require.NoError(t, os.Remove(point))
			case "older parent":
				g.backups[0].manifest.Coverage, alone.backups[0].manifest.Coverage = nil, nil
			}
			for range 2 {
				require.Equal(t, []string{"unreadable " + point}, g.paths(source.Filter{}, nil, etc, named))
				g.requireFiles(map[string]string{"etc/f": "1"})
			}
			_, err := alone.disk(&meddler{}, named)
			require.ErrorContains(t, err, "it is not mounted now")
			require.Len(t, alone.backups, 1, "a backup of no files would become the latest")
		})
	}
}

func TestMountsThatAreNotMissed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, how := range []string{"back again", "files deleted", "was empty", "excluded now", "bound on itself"} {
		t.Run(how, func(t *testing.T) {
			g, dir, filter := newGateway(t, 1024), t.TempDir(), source.Filter{}
			share := filepath.Join(dir, "a/share")
			writeFiles(t, dir, map[string]string{"local": "1"})
			var unmount func()
			if how == "bound on itself" {
				unmount, filter.OneFileSystem = mount(t, share, share, "", unix.MS_BIND, ""), true
			} else {
				unmount = mountMemory(t, share)
			}
			if how != "was empty" {
				writeFiles(t, share, map[string]string{"doc": "2"})
			}
			require.Empty(t, g.paths(filter, nil, dir))
			if how == "files deleted" {
				require.NoError(t, os.Remove(filepath.Join(share, "doc")))
			} else {
				unmount()
			}
			switch how {
			case "back again":
				require.NotEmpty(t, g.paths(filter, nil, dir))
				mountMemory(t, share)
				writeFiles(t, share, map[string]string{"doc": "2"})
			case "excluded now":
				filter.Exclude = []string{"a/"}
			}
			require.Empty(t, g.paths(filter, nil, dir))
		})
	}
}

func TestR17_AMountThatGoesDuringTheBackupMakesItIncomplete(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, when := range []string{"before the listing", "before the reading"} {
		g, dir := newGateway(t, 1024), t.TempDir()
		writeFiles(t, dir, map[string]string{"a": "1", "share/sub/doc": "hidden"})
		unmount := mountMemory(t, filepath.Join(dir, "share"))
		writeFiles(t, dir, map[string]string{"share/sub/doc": "2"})
		require.NotEmpty(t, g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
			if when == "before the listing" {
				unmount()
			}
			job.Tree = &meddler{Tree: disk, beforeOpen: func(string) { unmount() }}
		}, dir), when)
		g.requireFiles(map[string]string{"a": "1"})
	}
}

func TestMountsThatAreLeftOutAreNeverTouched(t *testing.T) {
	if !mayMount(t) {
		return
	}
	dir := t.TempDir()
	writeFiles(t, dir, map[string]string{"f": "1"})
	mount(t, filepath.Dir(dir), filepath.Join(dir, "bound"), "", unix.MS_BIND, "")
	left := []string{"skipped " + filepath.Join(dir, "bound")}
	// Nothing answers this mount, so whatever touches it hangs.
	if fuse, err := unix.Open("/dev/fuse", unix.O_RDWR, 0); err == nil {
		mount(t, "hung", filepath.Join(dir, "hung"), "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", fuse))
		defer unix.Close(fuse)
		left = append(left, "skipped "+filepath.Join(dir, "hung"))
	}
	g := newGateway(t, 1024)
	require.Equal(t, left, g.paths(source.Filter{OneFileSystem: true}, nil, dir))
	g.requireFiles(map[string]string{"f": "1"})
	for _, patterns := range [][]string{{"bound", "hung"}, {"bound/", "hung/"}, {"*/"}, {"bound/*", dir + "/hung/*"}, {"bound/**", "hung/**"}} {
		require.Empty(t, g.paths(source.Filter{Exclude: patterns}, nil, dir))
		g.requireFiles(map[string]string{"f": "1"})
	}
}

func requireMappedWritesAreSaved(t *testing.T, dir string) {
	g, path := newGateway(t, 1024), filepath.Join(dir, "db")
	writeFiles(t, dir, map[string]string{"db": "..."})
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { _ = unix.Munmap(mapped) }()
	for _, named := range []string{dir, dir, dir, path, path} {
		text := randomText(mapped[0]+byte(len(g.backups)), 3)
		copy(mapped, text)
		settle()
		require.Empty(t, g.paths(source.Filter{}, nil, named))
		g.requireFiles(map[string]string{"db": text})
	}
}

func TestWritesThroughAMemoryMapAreSaved(t *testing.T) { requireMappedWritesAreSaved(t, t.TempDir()) }

func TestWritesThroughAMemoryMapAreSavedFromTmpfsAndOverlays(t *testing.T) {
	if !mayMount(t) {
		return
	}
	memory, merged := t.TempDir(), t.TempDir()
	mountMemory(t, memory)
	requireMappedWritesAreSaved(t, memory)
	t.Run("over tmpfs", func(t *testing.T) {
		writeFiles(t, memory, map[string]string{"upper/db": "", "work/made": ""})
		over := t.TempDir()
		if unix.Mount("overlay", over, "overlay", 0, "lowerdir="+t.TempDir()+",upperdir="+memory+"/upper,workdir="+memory+"/work") != nil {
			t.Skip("this user cannot mount an overlay")
		}
		defer func() { _ = unix.Unmount(over, unix.MNT_DETACH) }()
		requireMappedWritesAreSaved(t, over)
	})
	var fs unix.Statfs_t
	require.NoError(t, unix.Statfs(merged, &fs))
	if fs.Type == unix.TMPFS_MAGIC || unix.Mount("overlay", merged, "overlay", 0, "lowerdir="+t.TempDir()+",upperdir="+t.TempDir()+",workdir="+t.TempDir()) != nil {
		t.Skip("there is no disk here to put an overlay on")
	}
	defer func() { _ = unix.Unmount(merged, unix.MNT_DETACH) }()
	requireMappedWritesAreSaved(t, merged)
}

// Another layer may be mounted under the same options, with a twin of the file in it.
func TestAFileInAReadOnlyOverlayIsReadEachTime(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, layer, merged := newGateway(t, 1024), stampedFolder(t, map[string]string{"conf": "one"}), t.TempDir()
	if unix.Mount("overlay", merged, "overlay", 0, "lowerdir="+layer+":"+t.TempDir()) != nil {
		t.Skip("this user cannot mount an overlay")
	}
	defer func() { _ = unix.Unmount(merged, unix.MNT_DETACH) }()
	for range 3 {
		require.NotEmpty(t, g.opened(merged, false))
	}
}

func TestNC3_AWritableOverlayIsReadAgainOnceItIsMountedAgain(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, layer, merged := newGateway(t, 1024), stampedFolder(t, map[string]string{"conf": "one"}), t.TempDir()
	options := "userxattr,lowerdir=" + layer + ",upperdir=" + t.TempDir() + ",workdir=" + t.TempDir()
	for range 4 {
		if unix.Mount("overlay", merged, "overlay", 0, options) != nil {
			t.Skip("this user cannot mount an overlay")
		}
		opened := g.opened(merged, false)
		require.NoError(t, unix.Unmount(merged, unix.MNT_DETACH))
		require.NotEmpty(t, opened, "the layer's path may have led to another image")
	}
}

func TestNC9_ASecondAttemptForgetsAMountThatItsParentHasGivenUp(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"volume/db": "records", "app/disk/.keep": "", "app/other": "1"})
	require.NoError(t, unix.Mount(dir+"/volume", dir+"/app/disk", "", unix.MS_BIND, ""))
	require.Empty(t, g.paths(source.Filter{}, nil, dir+"/app"))
	withDisk := g.backups[0].manifest.Coverage
	require.NoError(t, unix.Unmount(dir+"/app/disk", unix.MNT_DETACH))
	require.Empty(t, g.paths(source.Filter{}, accept, dir+"/app"))
	afterAStaleHello := func(_ *Job, disk *source.Disk) {
		review := disk.Review()
		review.Expect(withDisk)
		review.Finish(t.Context(), withDisk.Mounts, coverageBytes, func(string, error) {})
	}
	require.Empty(t, g.paths(source.Filter{}, afterAStaleHello, dir+"/app"))
}

func TestR17_AMissingMountOfOneFileIsNamed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"volume/db": "records", "app/db": "", "app/other": "1"})
	require.NoError(t, unix.Mount(dir+"/volume/db", dir+"/app/db", "", unix.MS_BIND, ""))
	for range 2 {
		require.Empty(t, g.paths(source.Filter{}, nil, dir+"/app"))
	}
	require.NoError(t, unix.Unmount(dir+"/app/db", unix.MNT_DETACH))
	for range 2 {
		require.Equal(t, []string{"unreadable " + dir + "/app/db"}, g.paths(source.Filter{}, nil, dir+"/app"))
	}
	require.Empty(t, g.paths(source.Filter{}, func(job *Job, _ *source.Disk) { job.AllowEmpty = true }, dir+"/app"))
	require.Empty(t, g.paths(source.Filter{}, nil, dir+"/app"))
}

// marked backs up, and returns the paths that are saved as mounts.
func (g *gateway) marked(paths ...string) (found []string) {
	require.Empty(g.t, g.paths(source.Filter{}, accept, paths...))
	for path, e := range g.entries() {
		if e.ChangeTime.Equal(tree.MountPoint) {
			found = append(found, path)
		}
	}
	return found
}

func TestAMountOverANamedFolderOrAFileIsMarked(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	mountMemory(t, dir)
	mountMemory(t, dir+"/home")
	mountMemory(t, dir+"/data")
	writeFiles(t, dir, map[string]string{"blank": "", "named": "real", "etc/key": "real", "etc/empty": "", "data/f": "1"})
	for _, path := range []string{"named", "etc/key"} {
		require.NoError(t, unix.Mount(dir+"/blank", dir+"/"+path, "", unix.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(dir+"/"+path, unix.MNT_DETACH)) })
	}
	for range 2 {
		require.ElementsMatch(t, []string{"", "data", "etc/key", "home", "named"}, g.marked(dir+"/data", dir+"/etc", dir+"/home", dir+"/named"))
	}
	require.Equal(t, []string{""}, g.marked(dir+"/home"))
	require.NoError(t, os.Mkdir(dir+"/home/"+source.LostAndFound, 0o700))
	require.Equal(t, []string{""}, g.marked(dir+"/home"))
}

func TestEachMountAtUnderOrOnTheWayToANamedPathIsMarked(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir := newGateway(t, 1024), t.TempDir()
	mountMemory(t, dir)
	writeFiles(t, dir, map[string]string{"etc/f": "1", "app/f": "1"})
	mountMemory(t, dir+"/var")
	mount(t, dir+"/app", dir+"/var/lib/app", "", unix.MS_BIND, "")
	writeFiles(t, dir, map[string]string{"var/tmp/own": "1"})
	all := []string{"", "var", "var/lib/app"}
	require.ElementsMatch(t, all, g.marked(dir+"/etc", dir+"/var"))
	require.ElementsMatch(t, all, g.marked(dir+"/etc", dir+"/var/lib", dir+"/var/tmp"))
	require.ElementsMatch(t, all, g.marked(dir+"/etc", dir+"/var/lib/app"))
	require.ElementsMatch(t, []string{"", "app"}, g.marked(dir+"/var/lib"))
}

// A mount that is moved keeps its place in the table, before the one that it now lies on.
func TestR17_AMountThatWasMovedOntoAnotherIsMissed(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir, stage := newGateway(t, 1024), t.TempDir(), t.TempDir()
	require.NoError(t, unix.Mount("real", stage, "tmpfs", 0, ""))
	mountMemory(t, dir+"/share")
	require.NoError(t, unix.Mount(stage, dir+"/share", "", unix.MS_MOVE, ""))
	writeFiles(t, dir, map[string]string{"own": "1", "share/doc": "2"})
	require.Empty(t, g.paths(source.Filter{}, nil, dir))
	require.NoError(t, unix.Unmount(dir+"/share", unix.MNT_DETACH))
	require.Equal(t, []string{"unreadable " + dir + "/share"}, g.paths(source.Filter{}, nil, dir))
}
