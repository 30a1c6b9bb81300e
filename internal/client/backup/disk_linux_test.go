package backup

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func writeFiles(t testing.TB, dir string, files map[string]string) {
	for path, data := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, path), []byte(data), 0o644))
	}
}

// meddler acts on a real folder at the worst moments.
type meddler struct {
	source.Tree
	beforeOpen, afterRead func(path string)
	bytesRead             atomic.Int64
}

type meddledFile struct {
	source.File
	*meddler
	path string
}

func (m *meddler) Open(n *source.Node) (source.File, error) {
	if m.beforeOpen != nil {
		m.beforeOpen(n.Path)
	}
	f, err := m.Tree.Open(n)
	return meddledFile{f, m, n.Path}, err
}

func (m *meddler) Reopen(n *source.Node) (source.File, error) {
	f, err := m.Tree.Reopen(n)
	return meddledFile{f, m, n.Path}, err
}

func (f meddledFile) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	if f.bytesRead.Add(int64(n)); f.afterRead != nil && offset == 0 {
		f.afterRead(f.path)
	}
	return n, err
}

func openFiles(t testing.TB) int {
	fds, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(fds)
}

// disk also checks that no file is left open.
func (g *gateway) disk(m *meddler, paths ...string) (*Result, error) {
	before := openFiles(g.t)
	disk, err := source.OpenDisk(paths, source.Filter{})
	require.NoError(g.t, err)
	job := g.job()
	m.Tree, job.Tree, job.Paths = disk, m, disk.Named()
	result, err := Run(g.t.Context(), job)
	disk.Close()
	require.LessOrEqual(g.t, openFiles(g.t), before)
	return result, err
}

func TestEveryKindOfEntryIsSaved(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	files := map[string]string{"\xfe": "1", "\xff": "2", "new\nline": "3", "a": "same", "c": "same", "d/e": "", "d.txt": "4"}
	writeFiles(t, dir, files)
	at := func(name string) string { return filepath.Join(dir, name) }
	require.NoError(t, os.Link(at("a"), at("b")))
	files["b"] = "same"
	require.NoError(t, os.Symlink("../nowhere", at("link")))
	require.NoError(t, unix.Mkfifo(at("fifo"), 0o600))
	require.NoError(t, unix.Mknod(at("socket"), unix.S_IFSOCK|0o600, 0))
	require.NoError(t, unix.Chmod(at("c"), 0o6751))
	stamp := time.Unix(-12345, 987_654_321)
	require.NoError(t, os.Chtimes(at("c"), stamp, stamp))
	hasXattrs := unix.Setxattr(at("c"), "user.note", []byte("\x00\xff"), 0) == nil && unix.Setxattr(at("d"), "user.none", nil, 0) == nil

	for range 2 { // the second time, from the parent
		result, err := g.disk(&meddler{}, dir)
		require.NoError(t, err)
		require.Equal(t, Counts{Files: 10, Folders: 2, LogicalBytes: 16, Skipped: 1}, result.Counts)
		g.requireFiles(files)
		e := g.entries()
		keyA, linked := e["a"].LinkKey()
		keyB, _ := e["b"].LinkKey()
		require.True(t, linked && keyA == keyB && !e["c"].Linked)
		require.Equal(t, "../nowhere", e["link"].Target)
		require.Equal(t, tree.FIFO, e["fifo"].Kind)
		require.EqualValues(t, 0o6751, e["c"].Mode)
		require.EqualValues(t, os.Getuid(), e["c"].UID)
		require.True(t, stamp.Equal(e["c"].ModTime))
		if hasXattrs {
			require.Contains(t, e["c"].Xattrs, tree.Xattr{Name: "user.note", Value: "\x00\xff"})
			require.Contains(t, e["d"].Xattrs, tree.Xattr{Name: "user.none"})
		}
	}
}

func TestPathsLongerThanTheSystemAllows(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	root, err := os.OpenRoot(dir)
	require.NoError(t, err)
	defer func() { _ = root.Close() }()
	deep := strings.Repeat(strings.Repeat("d", 200)+"/", 50)
	require.NoError(t, root.MkdirAll(deep, 0o755))
	require.NoError(t, root.WriteFile(deep+"file", []byte("deep"), 0o644))
	require.NoError(t, root.Symlink("file", deep+"link"))
	result, err := g.disk(&meddler{}, dir)
	require.NoError(t, err)
	require.Equal(t, Counts{Files: 2, Folders: 51, LogicalBytes: 4}, result.Counts)
	g.requireFiles(map[string]string{deep + "file": "deep"})
}

func TestHolesAreNotRead(t *testing.T) {
	g, dir, want := newGateway(t, 1024), t.TempDir(), map[string]string{}
	for name, c := range map[string]struct{ size, dataAt, dataSize int }{
		"end": {40 << 20, 0, 4096}, "middle": {40 << 20, 8 << 20, 3 << 20}, "start": {512 << 10, 508 << 10, 4096}, "all": {1 << 20, 0, 0},
	} {
		file, err := os.Create(filepath.Join(dir, name))
		require.NoError(t, err)
		data := make([]byte, c.size)
		copy(data[c.dataAt:], randomText(1, c.dataSize))
		_, err = file.WriteAt(data[c.dataAt:][:c.dataSize], int64(c.dataAt))
		require.NoError(t, err)
		require.NoError(t, file.Truncate(int64(c.size)))
		require.NoError(t, file.Close())
		want[name] = string(data)
	}
	m := &meddler{}
	_, err := g.disk(m, dir)
	require.NoError(t, err)
	g.requireFiles(want)
	require.Less(t, m.bytesRead.Load(), int64(10<<20))
}

func TestR17_AFileRewrittenWhileItIsReadIsReadAgainOrNamed(t *testing.T) {
	for _, size := range []int{100, 3 << 20} {
		for _, newSize := range []int{size, size / 2, 2*size + 1<<20} {
			for _, rewrites := range []int64{1, 100} {
				g, dir := newGateway(t, 1024), t.TempDir()
				writeFiles(t, dir, map[string]string{"a": "before", "busy": randomText(0, size), "z": "after"})
				var count atomic.Int64
				result, err := g.disk(&meddler{afterRead: func(path string) {
					if path == "busy" && count.Add(1) <= rewrites {
						writeFiles(t, dir, map[string]string{path: randomText(byte(count.Load()), newSize)})
					}
				}}, dir)
				require.NoError(t, err)
				require.Equal(t, rewrites > 1, result.Torn == 1 && g.backups[0].incomplete)
				if rewrites == 1 {
					g.requireFiles(map[string]string{"a": "before", "busy": randomText(1, newSize), "z": "after"})
				}
			}
		}
	}
}

func TestFilesThatVanishOrAreReplacedAfterTheListing(t *testing.T) {
	g, dir, outside := newGateway(t, 1024), t.TempDir(), t.TempDir()
	writeFiles(t, dir, map[string]string{"gone": "1", "saved-anew": "old", "now-a-fifo": "2", "swapped/secret": "mine", "kept": "3"})
	writeFiles(t, outside, map[string]string{"secret": "ours", "new": "new text"})
	result, err := g.disk(&meddler{beforeOpen: func(path string) {
		at := filepath.Join(dir, path)
		switch path {
		case "gone":
			require.NoError(t, os.Remove(at))
		case "saved-anew":
			require.NoError(t, os.Rename(filepath.Join(outside, "new"), at))
		case "now-a-fifo":
			require.NoError(t, os.Remove(at))
			require.NoError(t, unix.Mkfifo(at, 0o600))
		case "swapped/secret":
			require.NoError(t, os.RemoveAll(filepath.Dir(at)))
			require.NoError(t, os.Symlink(outside, filepath.Dir(at)))
		}
	}}, dir)
	require.NoError(t, err)
	g.requireFiles(map[string]string{"saved-anew": "new text", "kept": "3"})
	require.EqualValues(t, 1, result.Vanished)
	require.EqualValues(t, 2, result.Unreadable)
	require.Less(t, g.put, 3, "nothing else was sent")
}

func TestAChangeThatKeepsTheSizeAndTheModificationTimeIsFound(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	for i := range 5 {
		files := map[string]string{"file": fmt.Sprint(i)}
		writeFiles(t, dir, files)
		require.NoError(t, os.Chtimes(filepath.Join(dir, "file"), time.Unix(1, 0), time.Unix(1, 0)))
		_, err := g.disk(&meddler{}, dir)
		require.NoError(t, err)
		g.requireFiles(files)
	}
}

func TestR17_OneOfSeveralPathsThatHasTurnedEmptyIsRefused(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"etc/a": "1", "mnt/data/b": "2", "mnt/other": "3"})
	paths := []string{filepath.Join(dir, "mnt/data"), filepath.Join(dir, "etc")}
	_, err := g.disk(&meddler{}, paths...)
	require.NoError(t, err)
	require.Equal(t, []string{"", "etc", "etc/a", "mnt", "mnt/data", "mnt/data/b"}, slices.Sorted(maps.Keys(g.entries())))

	require.NoError(t, os.Remove(filepath.Join(dir, "mnt/data/b")))
	_, err = g.disk(&meddler{}, paths...)
	require.ErrorContains(t, err, paths[0]+" is empty")
	require.Len(t, g.backups, 1)
}

func TestR17_OnlyACommandThatSucceedsIsCommitted(t *testing.T) {
	for script, want := range map[string]string{
		"echo half; exit 1": "exit status 1", "echo half; kill -9 $$": "killed", "echo half; exec >&-; /bin/sleep 0.1; exit 3": "exit status 3", "echo all": "",
	} {
		g := newGateway(t, 1024)
		command, err := source.StartCommand(exec.CommandContext(t.Context(), "/bin/sh", "-c", script))
		require.NoError(t, err)
		_, err = g.stream(t.Context(), command)
		if command.Close(); want == "" {
			require.NoError(t, err)
			g.requireFiles(map[string]string{"dump": "all\n"})
			continue
		}
		require.ErrorIs(t, err, vault.Failed)
		require.ErrorContains(t, err, want)
		g.requireNoTrace()
	}
}

func TestR17_AVolumeThatHasOnlyItsLostAndFoundLeftIsRefused(t *testing.T) {
	for _, name := range []string{"early", "lost+found/#12", "records"} {
		g, dir := newGateway(t, 1024), t.TempDir()
		writeFiles(t, dir, map[string]string{"etc/a": "1"})
		require.NoError(t, os.MkdirAll(dir+"/data/lost+found", 0o700))
		backUp := func() error { _, err := g.disk(&meddler{}, dir+"/data", dir+"/etc"); return err }
		require.NoError(t, backUp())
		require.NoError(t, backUp(), "it has lost nothing")
		writeFiles(t, dir+"/data", map[string]string{name: "2"})
		require.NoError(t, backUp())
		require.NoError(t, os.Remove(dir+"/data/"+name))
		require.ErrorContains(t, backUp(), dir+"/data is empty", name)
	}
}

func TestR17_APathThatHasTurnedEmptyIsRefusedThoughTheTopHasMoved(t *testing.T) {
	narrow, wide := []string{"srv/db", "srv/www"}, []string{"srv/db", "srv/www", "etc"}
	for _, nights := range [][2][]string{{narrow, wide}, {wide, narrow}, {narrow[:1], wide}, {wide, narrow[:1]}} {
		for _, left := range []string{"", "lost+found"} {
			g, dir := newGateway(t, 1024), t.TempDir()
			writeFiles(t, dir, map[string]string{"etc/a": "1", "srv/www/b": "2", "srv/db/rows": "3"})
			require.NoError(t, os.MkdirAll(dir+"/srv/db/"+left, 0o700))
			backUp := func(night int) error {
				var paths []string
				for _, path := range nights[night] {
					paths = append(paths, filepath.Join(dir, path))
				}
				_, err := g.disk(&meddler{}, paths...)
				return err
			}
			require.NoError(t, backUp(0))
			require.NoError(t, os.Remove(dir+"/srv/db/rows"))
			require.ErrorContains(t, backUp(1), dir+"/srv/db is empty", nights)
			if len(nights[0]) > 1 && len(nights[1]) > 1 {
				g = newGateway(t, 1024)
				require.NoError(t, backUp(0))
				require.NoError(t, backUp(1), "it has lost nothing")
			}
		}
	}
}

func TestR17_APathThatHasTurnedEmptyIsRefusedInAnotherSnapshot(t *testing.T) {
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"mon/db/rows": "1", "mon/www/a": "2", "tue/www/a": "2"})
	require.NoError(t, os.Mkdir(dir+"/tue/db", 0o700))
	_, err := g.disk(&meddler{}, dir+"/mon/db", dir+"/mon/www")
	require.NoError(t, err)
	_, err = g.disk(&meddler{}, dir+"/tue/db", dir+"/tue/www")
	require.ErrorContains(t, err, dir+"/tue/db is empty")
}
