package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/source"
)

// opened backs a folder up, and returns the files that were read.
func (g *gateway) opened(dir string, ignoreInode bool) (paths []string) {
	g.t.Helper()
	g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
		disk.IgnoreInode = ignoreInode
		job.Tree = &meddler{Tree: disk, beforeOpen: func(path string) { paths = append(paths, path) }}
	}, dir)
	return paths
}

// stampedFolder returns one whose files' stamps can prove them unchanged.
func stampedFolder(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	var fs unix.Statfs_t
	require.NoError(t, unix.Statfs(dir, &fs))
	if kind := uint32(fs.Type); kind != unix.EXT4_SUPER_MAGIC && kind != unix.XFS_SUPER_MAGIC && kind != unix.BTRFS_SUPER_MAGIC {
		t.Skip("on this file system every file may be read each time")
	}
	writeFiles(t, dir, files)
	settle()
	return dir
}

// The write that set a file's times may go on while it is read, and its end leaves no trace.
func TestR17_AFileThatHadAWriterIsReadAgain(t *testing.T) {
	g, dir := newGateway(t, 1024), stampedFolder(t, map[string]string{"busy": "1", "quiet": "2"})
	writer, err := os.OpenFile(filepath.Join(dir, "busy"), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.Equal(t, []string{"busy", "quiet"}, g.opened(dir, false))
	require.NoError(t, writer.Close())
	require.Equal(t, []string{"busy"}, g.opened(dir, false))
	require.Empty(t, g.opened(dir, false))
}

// The first backup finds no writer, and so leaves the page dirty.
func TestR17_AMapThatIsMadeLaterShowsItsWriteToADirtyPage(t *testing.T) {
	g, dir := newGateway(t, 1024), stampedFolder(t, map[string]string{"mapped": "1", "quiet": "2"})
	g.opened(dir, false)
	writer, err := os.OpenFile(filepath.Join(dir, "mapped"), os.O_RDWR, 0)
	require.NoError(t, err)
	page, err := unix.Mmap(int(writer.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	page[0] += 2
	require.NoError(t, unix.Munmap(page))
	require.Equal(t, []string{"mapped"}, g.opened(dir, false))
	g.requireFiles(map[string]string{"mapped": "3", "quiet": "2"})
}

func TestR17_NothingIsInheritedFromABackupThatAskedForLessProof(t *testing.T) {
	g, dir := newGateway(t, 1024), stampedFolder(t, map[string]string{"file": "1"})
	g.opened(dir, false)
	require.Empty(t, g.opened(dir, true))
	require.Empty(t, g.opened(dir, true))
	require.NotEmpty(t, g.opened(dir, false), "the parent had --ignore-inode")
	require.Empty(t, g.opened(dir, false))

	g.backups[len(g.backups)-1].manifest.Coverage.Rules = 0
	require.NotEmpty(t, g.opened(dir, false), "the parent is of an earlier release")
	require.Empty(t, g.opened(dir, false))
}

func TestR17_AnUnfinishedRestoreIsNotSaved(t *testing.T) {
	const staging = ".lockvault-restore-0123-4567"
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"thesis": "1", "old/" + staging + "/half": "2", "old/.lockvault-replaced-X": "3"})
	require.Equal(t, []string{"skipped " + dir + "/old/.lockvault-replaced-X", "skipped " + dir + "/old/" + staging}, g.paths(source.Filter{}, nil, dir))
	g.requireFiles(map[string]string{"thesis": "1"})

	refilled := t.TempDir()
	writeFiles(t, refilled, map[string]string{staging + "/thesis": "1"})
	_, err := g.disk(new(meddler), refilled)
	require.ErrorIs(t, err, vault.Failed)
	require.ErrorContains(t, err, "is empty")
}

// denier says of one file that it does not exist, as a damaged folder does.
type denier struct {
	source.Tree
	path   string
	denied func()
}

func (d denier) Open(n *source.Node) (source.File, error) {
	if n.Path == d.path {
		return nil, source.ErrVanished
	}
	return d.Tree.Open(n)
}

func (d denier) Reopen(*source.Node) (source.File, error) {
	d.denied()
	return nil, source.ErrVanished
}

func TestR17_AFileCountsAsDeletedOnlyOnceItsFolderLacksIt(t *testing.T) {
	for how, want := range map[string]string{"stays": "unreadable", "is deleted": "vanished", "is made anew": "vanished"} {
		for _, named := range []bool{false, true} {
			g, dir := newGateway(t, 1024), t.TempDir()
			writeFiles(t, dir, map[string]string{"scans/a": "1", "scans/b": "2"})
			settle()
			file, path, paths := filepath.Join(dir, "scans/b"), "scans/b", []string{dir}
			if named {
				path, paths = "b", []string{filepath.Join(dir, "scans/a"), file}
			}
			notes := g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
				job.Tree = denier{disk, path, func() {
					if how != "stays" {
						require.NoError(t, os.Remove(file))
					}
					if how == "is made anew" {
						writeFiles(t, dir, map[string]string{"scans/b": "3"})
					}
				}}
			}, paths...)
			require.Equal(t, []string{want + " " + file}, notes, how)
		}
	}
}

func TestR17_AFileThatIsLongerThanItsSizeIsNamed(t *testing.T) {
	for _, size := range []int{100, 3 << 20} {
		g, f := newGateway(t, 1024), newFolder(2, size)
		f.infos[0].Size--
		result, err := g.tryFolder(f)
		require.NoError(t, err)
		require.EqualValues(t, 1, result.Torn)
	}
}

// No write through a memory map moves the times of a file in memory, once its page is mapped.
func TestR17_AFileThatIsWrittenThroughAMapWhileItIsReadIsReadAgainOrTorn(t *testing.T) {
	if !mayMount(t) {
		return
	}
	dir := t.TempDir()
	mountMemory(t, dir)
	writeFiles(t, dir, map[string]string{"db": "00"})
	file, err := os.OpenFile(dir+"/db", os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { _ = unix.Munmap(mapped) }()
	mapped[0]++
	settle()
	for writes, torn := range map[int]uint64{0: 0, 1: 0, maxReadings: 1} {
		g := newGateway(t, 1024)
		result, err := g.disk(&meddler{afterRead: func(string) {
			if writes--; writes >= 0 {
				mapped[0]++
			}
		}}, dir)
		require.NoError(t, err)
		if require.Equal(t, torn, result.Torn); torn == 0 {
			g.requireFiles(map[string]string{"db": string(mapped)})
		}
	}
}
