package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// twins gives all files the same times, as if they had been written in one tick.
type twins struct{ source.Tree }

type twinListing struct{ source.Listing }

type twinFile struct{ source.File }

func alike(n *source.Node) {
	if n.Kind == tree.File {
		n.ModTime, n.ChangeTime = time.Unix(1e9, 1), time.Unix(1e9, 1)
	}
}

func (t twins) List(dir *source.Node) (source.Listing, error) {
	listing, err := t.Tree.List(dir)
	return twinListing{listing}, err
}

func (l twinListing) Stat(from int, into []source.Node) {
	l.Listing.Stat(from, into)
	for i := range into {
		alike(&into[i])
	}
}

func (t twins) Open(n *source.Node) (source.File, error) {
	f, err := t.Tree.Open(n)
	n.Unstamped = false // even in memory
	return twinFile{f}, err
}

func (f twinFile) Stat(n *source.Node) error {
	defer alike(n)
	return f.File.Stat(n)
}

func TestR17_ATwinThatTakesAFilesPathIsRead(t *testing.T) {
	if !mayMount(t) {
		return
	}
	for _, ignoreInode := range []bool{false, true} {
		for _, how := range []string{"named link", "one of two named links", "named file", "renamed"} {
			g, dir := newGateway(t, 1024), t.TempDir()
			for _, twin := range []string{"one", "two"} {
				if !ignoreInode { // each numbers its files from the start
					mountMemory(t, filepath.Join(dir, twin, "app"))
				}
				writeFiles(t, dir, map[string]string{twin + "/app/conf": twin})
			}
			writeFiles(t, dir, map[string]string{"before/other": "1"})
			require.NoError(t, os.Symlink("one", dir+"/current"))
			paths, saved := []string{dir + "/current/app"}, "conf"
			switch how {
			case "one of two named links":
				paths, saved = append(paths, dir+"/before"), "current/app/conf"
			case "named file":
				paths[0] += "/conf"
			case "renamed":
				paths, saved = []string{dir}, "one/app/conf"
			}
			backUp := func(want string) (reads bool) {
				m := new(meddler)
				require.Empty(t, g.paths(source.Filter{}, func(job *Job, disk *source.Disk) {
					m.Tree, job.Tree, job.AllowEmpty, disk.IgnoreInode = twins{disk}, m, true, ignoreInode
				}, paths...))
				require.Equal(t, want, g.files()[saved], "%s, ignoring inodes: %v", how, ignoreInode)
				return m.bytesRead.Load() > 0
			}
			backUp("one")
			require.False(t, backUp("one"), how)
			exchange := func() {
				require.NoError(t, os.Rename(dir+"/one", dir+"/old"))
				require.NoError(t, os.Rename(dir+"/two", dir+"/one"))
				require.NoError(t, os.Rename(dir+"/old", dir+"/two"))
			}
			if how == "renamed" {
				exchange()
			} else {
				require.NoError(t, os.Remove(dir+"/current"))
				require.NoError(t, os.Symlink("two", dir+"/current"))
			}
			backUp("two")
			require.False(t, backUp("two"), how)
		}
	}
}

// A crash can keep a write and lose the times that it set. The kernel's part is played by files that are mounted over its own.
func TestR17_AWriteWhoseTimesACrashHasLostIsSaved(t *testing.T) {
	if !mayMount(t) {
		return
	}
	g, dir, kernel := newGateway(t, 1024), t.TempDir(), t.TempDir()
	var st unix.Stat_t
	require.NoError(t, unix.Stat(dir, &st))
	writeFiles(t, kernel, map[string]string{"boot_id": "first", "sys/fs/xfs/sda1/log": "", "sys/dev/block/0:0": ""})
	require.NoError(t, os.Symlink("../../devices/sda1", fmt.Sprintf("%s/sys/dev/block/%d:%d", kernel, unix.Major(st.Dev), unix.Minor(st.Dev))))
	require.NoError(t, unix.Mount(kernel+"/boot_id", "/proc/sys/kernel/random/boot_id", "", unix.MS_BIND, ""))
	mount(t, kernel+"/sys", "/sys", "", unix.MS_BIND, "")
	saves := func(content string) {
		writeFiles(t, dir, map[string]string{"db": content})
		for _, reads := range []bool{true, false} {
			m := new(meddler)
			require.Empty(t, g.paths(source.Filter{}, func(job *Job, disk *source.Disk) { m.Tree, job.Tree = twins{disk}, m }, dir))
			require.Equal(t, content, g.files()["db"])
			require.Equal(t, reads, m.bytesRead.Load() > 0, content)
		}
	}
	saves("earliest")
	writeFiles(t, kernel, map[string]string{"boot_id": "second"})
	saves("rebooted")
	require.NoError(t, os.Rename(kernel+"/sys/fs/xfs/sda1", kernel+"/unloaded"))
	require.NoError(t, os.Mkdir(kernel+"/sys/fs/xfs/sda1", 0o755))
	saves("reloaded")
}

// Only a process with CAP_SYS_ADMIN is shown trusted.* attributes, and an unchanged file has the last backup's.
func TestR17_FilesAreReadAgainByAProcessThatIsShownMoreAttributes(t *testing.T) {
	if !mayMount(t) {
		return
	}
	runtime.LockOSThread() // capabilities are a thread's; this one ends with the test
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	require.NoError(t, unix.Capget(&header, &sets[0]))
	g, dir := newGateway(t, 1024), t.TempDir()
	writeFiles(t, dir, map[string]string{"f": "1"})
	for _, effective := range []uint32{sets[0].Permitted &^ (1 << unix.CAP_SYS_ADMIN), sets[0].Permitted} {
		sets[0].Effective = effective
		require.NoError(t, unix.Capset(&header, &sets[0]))
		for _, reads := range []bool{true, false} {
			m := new(meddler)
			require.Empty(t, g.paths(source.Filter{}, func(job *Job, disk *source.Disk) { m.Tree, job.Tree = twins{disk}, m }, dir))
			require.Equal(t, reads, m.bytesRead.Load() > 0, "with capabilities %x", effective)
		}
	}
}
