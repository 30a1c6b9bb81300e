package browse

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/stores/twin"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func namesIn(t *testing.T, dir string) (names []string) {
	entries, err := os.ReadDir(dir)
	require.NoError(t, err)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names
}

func TestAMountShowsBackupsAsTheyWereSaved(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c := e2e.StartCluster(t)
	source := t.TempDir()
	files := filepath.Join(source, "files")
	e2e.CopyFolder(t, e2e.MakeTree(t, 1, 300, 20<<10), files)
	makeImage(t, files)
	e2e.WriteFile(t, files+"/caf\xe9", []byte("not UTF-8"))
	require.NoError(t, os.Link(files+"/dir0/file0", files+"/twin"))
	hasAttribute := unix.Setxattr(files+"/twin", "user.ward", []byte("7"), 0) == nil
	first := c.Backup(source, "ward").ID
	c.Backup(source, "north/ward")

	m := mount(t, c.User)
	require.Equal(t, []string{"north%2Fward", "ward"}, namesIn(t, m.path))
	require.Equal(t, []string{first, "latest"}, namesIn(t, m.path+"/ward"))
	require.DirExists(t, m.path+"/north%2Fward/latest/files")
	shown := filepath.Join(m.path, "ward", first, "files")
	require.Equal(t, e2e.DescribeTree(t, files), e2e.DescribeTree(t, shown))

	one, _ := os.Stat(shown + "/twin")
	other, _ := os.Stat(shown + "/dir0/file0")
	require.True(t, os.SameFile(one, other))
	if value := make([]byte, 8); hasAttribute {
		n, err := unix.Getxattr(shown+"/twin", "user.ward", value)
		require.NoError(t, err)
		require.Equal(t, "7", string(value[:n]))
	}
	image, err := os.Open(shown + "/disk.img")
	require.NoError(t, err)
	defer image.Close()
	data, err := image.Seek(0, unix.SEEK_DATA)
	require.NoError(t, err)
	require.EqualValues(t, imageDataAt, data)
	require.ErrorIs(t, os.WriteFile(shown+"/twin", nil, 0o600), syscall.EROFS)
	for _, missing := range []string{"nobody", "ward/" + strings.Repeat("0", 32), "north%2Fward/" + first, "ward/latest/x"} {
		_, err := os.Stat(filepath.Join(m.path, missing))
		require.ErrorIs(t, err, syscall.ENOENT, missing)
	}

	following := mount(t, c.User, "--follow-latest")
	require.DirExists(t, following.path+"/ward/latest/files")
	second := c.Backup(source, "ward").ID
	for path, want := range map[string]string{m.path: first, following.path: second} {
		require.Contains(t, namesIn(t, path+"/ward"), second)
		latest, err := os.Readlink(path + "/ward/latest")
		require.NoError(t, err)
		require.Equal(t, want, latest, "I12: a copy that is under way must not get files of the new backup")
	}

	require.Contains(t, c.Fails(1, "mount", source), "not empty")
	c.As(vault.Identity{Name: "clerk", Roles: vault.RoleAuditor}).Fails(8, "mount", t.TempDir())
	own := mount(t, c.As(vault.Identity{Name: "ward", Roles: vault.RoleSource, Source: "ward"}))
	require.Equal(t, []string{"ward"}, namesIn(t, own.path))
	_, err = os.ReadDir(own.path + "/north%2Fward/latest/")
	require.Error(t, err)

	m.signal(t, syscall.SIGINT) // while a file is open
	require.NoError(t, m.Wait())
	require.Empty(t, namesIn(t, m.path))

	c.Dev("kill", "east")
	alone := mount(t, c.User, "--site", "west", "--source", "ward")
	require.Equal(t, []string{"ward"}, namesIn(t, alone.path))
	require.Equal(t, e2e.DescribeTree(t, files), e2e.DescribeTree(t, alone.path+"/ward/latest/files"))
	needtest.Programs(t, "fusermount3")
	run(t, "fusermount3", "-uz", alone.path)
	require.NoError(t, alone.Wait())
}

func TestNoReadThroughAMountOutlastsAnErasure(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c := e2e.StartCluster(t)
	source := t.TempDir()
	e2e.WriteFile(t, source+"/notes/patient", e2e.RandomBytes(1, 1<<20))
	for _, paused := range []bool{false, true} {
		t.Run("paused="+strconv.FormatBool(paused), func(t *testing.T) {
			c := c.In(t)
			id := c.Backup(source, "ward").ID
			m := mount(t, c.User)
			notes := filepath.Join(m.path, "ward", id, "notes")
			// Raw descriptors keep Go's poller from asking the paused mount anything.
			file, err := unix.Open(notes+"/patient", unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			defer unix.Close(file)
			folder, err := unix.Open(notes, unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			defer unix.Close(folder)
			sink, err := os.Create(filepath.Join(t.TempDir(), "copy"))
			require.NoError(t, err)
			defer sink.Close()
			looks := map[string]func() (int, error){
				"read":   func() (int, error) { return unix.Pread(file, make([]byte, 4), 0) },
				"fstat":  func() (int, error) { return 0, unix.Fstat(file, new(unix.Stat_t)) },
				"lookup": func() (int, error) { return 0, unix.Fstatat(folder, "patient", new(unix.Stat_t), 0) },
				"list":   func() (int, error) { return unix.Getdents(folder, make([]byte, 4096)) },
			}
			sendfile := func() (int, error) { return unix.Sendfile(int(sink.Fd()), file, new(int64), 4) }
			_, err = sendfile() // which fills the kernel's cache
			require.NoError(t, err)
			for name, look := range looks {
				_, err := look()
				require.NoError(t, err, name)
			}
			looks["sendfile of the next page"] = func() (int, error) {
				return unix.Sendfile(int(sink.Fd()), file, new(int64(os.Getpagesize())), 4)
			}
			if paused {
				m.signal(t, syscall.SIGSTOP)
			} else {
				looks["sendfile"] = sendfile
			}

			c.OK("erase", id, "--yes")
			succeeded := make(chan string, len(looks))
			for name, look := range looks {
				go func() {
					if _, err := look(); err != nil {
						name = ""
					}
					succeeded <- name
				}()
			}
			time.Sleep(200 * time.Millisecond) // for the kernel to answer by itself, if it would
			m.signal(t, syscall.SIGCONT)
			for range looks {
				require.Empty(t, <-succeeded)
			}
			require.Empty(t, namesIn(t, m.path+"/ward"))
		})
	}
}

func TestAnOpenFileFailsInAnOutageAndWorksAgainAfterIt(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c := e2e.StartCluster(t)
	source := t.TempDir()
	e2e.WriteFile(t, source+"/patient", []byte("diagnosis"))
	id := c.Backup(source, "ward").ID
	file, err := os.Open(filepath.Join(mount(t, c.User).path, "ward", id, "patient"))
	require.NoError(t, err)
	defer file.Close()
	text := make([]byte, len("diagnosis"))
	_, err = file.ReadAt(text, 0)
	require.NoError(t, err)

	c.Dev("kill", "east")
	c.Dev("kill", "west")
	time.Sleep(twin.LeaseFor)
	_, err = file.ReadAt(text, 0)
	require.ErrorIs(t, err, syscall.EIO, "even what is in memory needs a lease")

	c.Dev("start", "east")
	c.Dev("start", "west")
	c.WaitHealthy()
	clear(text)
	_, err = file.ReadAt(text, 0)
	require.NoError(t, err)
	require.Equal(t, "diagnosis", string(text))
}

func TestF132_LatestFollowsARedactionAndNoNewerBackup(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c, files := e2e.StartCluster(t), t.TempDir()
	e2e.WriteFile(t, files+"/monday", nil)
	e2e.WriteFile(t, files+"/patient", nil)
	first, ward := c.Backup(files, "ward").ID, mount(t, c.User).path+"/ward"
	require.FileExists(t, ward+"/latest/monday")
	e2e.WriteFile(t, files+"/tuesday", nil)
	c.Backup(files, "ward")
	c.OK("redact", first, "--path", "patient", "--yes")
	require.Len(t, namesIn(t, ward), 3)
	require.Equal(t, []string{"monday"}, namesIn(t, ward+"/latest"))
}

func TestLatestLeadsToTheJobThatIsAskedFor(t *testing.T) {
	needFUSE(t)
	t.Parallel()
	c, files := e2e.StartCluster(t), t.TempDir()
	e2e.WriteFile(t, files+"/chart", nil)
	c.Backup(files, "ward", "--job", "files")
	c.OK("backup", "--source", "ward", "--stdin-name", "rows.sql", "--", "echo", "rows")
	require.Equal(t, []string{"rows.sql"}, namesIn(t, mount(t, c.User).path+"/ward/latest"))
	require.Equal(t, []string{"chart"}, namesIn(t, mount(t, c.User, "--job", "files").path+"/ward/latest"))
}
