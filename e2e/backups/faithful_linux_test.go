package backups

import (
	"crypto/sha256"
	byteorder "encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/e2e"
)

const nobody = 65534

// describeExactly returns all that a backup keeps of each entry, the top folder too.
// It goes by handles, so it reaches any depth.
func describeExactly(t testing.TB, root string) map[string]string {
	t.Helper()
	entries, firstNames := map[string]string{}, map[uint64]string{}
	var describe func(at, path string)
	describe = func(at, path string) {
		var s unix.Stat_t
		require.NoError(t, unix.Lstat(at, &s), path)
		if _, seen := firstNames[s.Ino]; !seen {
			firstNames[s.Ino] = path
		}
		text := fmt.Sprintf("%o %d:%d %v dev %d, inode of %q, %s", s.Mode, s.Uid, s.Gid, s.Mtim, s.Rdev, firstNames[s.Ino], xattrsOf(t, at))
		if kind := s.Mode & unix.S_IFMT; kind == unix.S_IFLNK {
			target, _ := os.Readlink(at)
			text += " -> " + target
		} else if kind == unix.S_IFREG || kind == unix.S_IFDIR {
			file, err := os.Open(at)
			require.NoError(t, err)
			defer file.Close()
			names, _ := file.Readdirnames(-1)
			for _, name := range slices.Sorted(slices.Values(names)) {
				describe(fmt.Sprintf("/proc/self/fd/%d/%s", file.Fd(), name), path+"/"+name)
			}
			if hash := sha256.New(); kind == unix.S_IFREG {
				_, err := io.Copy(hash, file)
				require.NoError(t, err)
				text += fmt.Sprintf(" %d links %x", s.Nlink, hash.Sum(nil))
			}
		}
		entries[path] = text
	}
	describe(root, "")
	return entries
}

func xattrsOf(t testing.TB, path string) (all []string) {
	buffer := make([]byte, 4096)
	size, _ := unix.Llistxattr(path, buffer)
	for _, name := range strings.Split(string(buffer[:max(size, 0)]), "\x00") {
		if name != "" {
			size, err := unix.Lgetxattr(path, name, buffer)
			require.NoError(t, err)
			all = append(all, fmt.Sprintf("%s=%x", name, buffer[:size]))
		}
	}
	slices.Sort(all)
	return all
}

// aclFor is an ACL as Linux stores it, which lets one more user read.
func aclFor(uid uint32) []byte {
	const none = 1<<32 - 1
	acl := []byte{2, 0, 0, 0}
	for _, entry := range [][3]uint32{{0x01, 7, none}, {0x02, 4, uid}, {0x04, 5, none}, {0x10, 5, none}, {0x20, 0, none}} {
		acl = byteorder.LittleEndian.AppendUint32(byteorder.LittleEndian.AppendUint32(acl, entry[0]|entry[1]<<16), entry[2])
	}
	return acl
}

// makeAwkwardTree makes every kind of entry and metadata that this user and file system allow.
func makeAwkwardTree(t testing.TB) string {
	root := filepath.Join(t.TempDir(), "source")
	in := func(name string) string { return filepath.Join(root, name) }
	for _, name := range []string{"\xfe", "\xff", "two\nlines", `back\slash`, "-rf", "a", "c", "setuid", "shared/plain", "readonly/file", strings.Repeat("n", 255)} {
		e2e.WriteFile(t, in(name), []byte("bytes of "+strings.Replace(name, "c", "a", 1)))
	}
	e2e.WriteFile(t, in("big"), e2e.RandomBytes(1, 5<<20))
	require.NoError(t, os.Mkdir(in("empty"), 0o700))
	require.NoError(t, os.Link(in("a"), in("shared/b")))
	require.NoError(t, os.Symlink("/no/such\xfe", in("dangling")))
	require.NoError(t, os.Link(in("dangling"), in("dangling2")))
	require.NoError(t, unix.Mkfifo(in("fifo"), 0o640))
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(in("setuid"), 1234, 5678))
		require.NoError(t, os.Lchown(in("dangling"), 12, 34))
		allowed(t, unix.Mknod(in("device"), unix.S_IFCHR|0o620, int(unix.Mkdev(1, 3))))
		allowed(t, unix.Lsetxattr(in("dangling"), "trusted.note", []byte("on a link"), 0))
	}
	allowed(t, unix.Setxattr(in("readonly/file"), "user.odd=%", []byte("\x00\xff"), 0))
	allowed(t, unix.Setxattr(in("c"), "system.posix_acl_access", aclFor(77), 0))
	allowed(t, unix.Setxattr(in("shared"), "system.posix_acl_default", aclFor(88), 0))
	for name, mode := range map[string]uint32{"": 0o750, "setuid": 0o6755, "shared": 0o3775, "readonly/file": 0o444, "readonly": 0o555} {
		require.NoError(t, unix.Chmod(in(name), mode))
	}
	require.NoError(t, os.Chtimes(in("c"), time.Time{}, time.Date(1969, 7, 20, 20, 17, 40, 5, time.UTC)))
	require.NoError(t, os.Chtimes(in("empty"), time.Time{}, time.Date(2200, 1, 1, 0, 0, 0, 999_999_999, time.UTC)))
	unlockAtEnd(t, root)
	return root
}

// allowed logs what this machine does not let the test cover.
func allowed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		require.Contains(t, []error{unix.ENOTSUP, unix.EPERM}, err)
		t.Log("left out:", err)
	}
}

// unlockAtEnd lets a user who is not root remove a tree with read-only folders.
func unlockAtEnd(t testing.TB, root string) {
	t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwX", root).Run() })
}

func newDestination(t testing.TB) string {
	dest := filepath.Join(t.TempDir(), "restored")
	unlockAtEnd(t, dest)
	return dest
}

// openToAll returns a folder that any user can reach and write.
func openToAll(t testing.TB) string {
	dir, err := os.MkdirTemp("", "lockvault-open-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	unlockAtEnd(t, dir)
	require.NoError(t, os.Chmod(dir, 0o777))
	return dir
}

// unprivileged makes a command run as nobody, if the test runs as root.
func unprivileged(command *exec.Cmd) *exec.Cmd {
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return command
}

func TestRestoreBringsBackExactlyWhatWasThere(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	source := makeAwkwardTree(t)
	want := describeExactly(t, source)
	id := c.Backup(source, "awkward", "--site", "east").ID

	t.Run("every kind of entry", func(t *testing.T) {
		dest := newDestination(t)
		c.In(t).OK("restore", id, dest, "--site", "west")
		require.Equal(t, want, describeExactly(t, dest))
	})
	t.Run("a hard link alone", func(t *testing.T) {
		dest := newDestination(t)
		c.In(t).OK("restore", id[:8], dest, "--path", "shared/b")
		content, err := os.ReadFile(dest + "/shared/b")
		require.NoError(t, err)
		require.Equal(t, "bytes of a", string(content))
		require.Len(t, e2e.DescribeTree(t, dest), 2)
	})
	t.Run("over a destination with other modes and ACLs", func(t *testing.T) {
		c, dest := c.In(t), newDestination(t)
		e2e.WriteFile(t, dest+"/readonly/file/in the way", nil)
		e2e.WriteFile(t, dest+"/empty", nil)
		for _, folder := range []string{dest, dest + "/readonly"} {
			allowed(t, unix.Setxattr(folder, "system.posix_acl_default", aclFor(99), 0))
			allowed(t, unix.Setxattr(folder, "user.stale", []byte("x"), 0))
			require.NoError(t, unix.Chmod(folder, 0o2500))
		}
		require.Contains(t, c.Fails(1, "restore", id, dest), "--overwrite")
		for range 2 {
			c.OK("restore", "latest", dest, "--source", "awkward", "--overwrite")
			require.Equal(t, want, describeExactly(t, dest))
		}
	})
	t.Run("through GNU tar", func(t *testing.T) {
		if version, _ := exec.Command("tar", "--version").Output(); !strings.Contains(string(version), "GNU tar") {
			t.Skip("GNU tar is not installed")
		}
		id, want := id, want
		if os.Geteuid() != 0 { // tar 1.34 then fails on a read-only file with an attribute, so a writable one gets it
			source := makeAwkwardTree(t)
			allowed(t, unix.Setxattr(source+"/big", "user.odd=%", []byte("\x00\xff"), 0))
			require.NoError(t, unix.Chmod(source+"/readonly/file", 0o644))
			_ = unix.Removexattr(source+"/readonly/file", "user.odd=%") // the file system may have none
			require.NoError(t, unix.Chmod(source+"/readonly/file", 0o444))
			id, want = c.In(t).Backup(source, "for-tar").ID, describeExactly(t, source)
		}
		dest := newDestination(t)
		require.NoError(t, os.Mkdir(dest, 0o700))
		tar := exec.Command("tar", "-xpf", "-", "--acls", "--xattrs", "--xattrs-include=user.*", "--xattrs-include=trusted.*", "--numeric-owner", "-C", dest)
		tar.Stdin = strings.NewReader(c.In(t).OK("restore", id, "--tar"))
		output, err := tar.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, want, describeExactly(t, dest))
	})
	t.Run("a very deep path", func(t *testing.T) {
		c, source, dest := c.In(t), t.TempDir(), newDestination(t)
		at := source
		for range 300 {
			require.NoError(t, os.Mkdir(at+"/"+strings.Repeat("d", 60), 0o755))
			folder, err := os.Open(at + "/" + strings.Repeat("d", 60))
			require.NoError(t, err)
			defer folder.Close()
			at = fmt.Sprint("/proc/self/fd/", folder.Fd())
		}
		require.NoError(t, os.WriteFile(at+"/bottom", []byte("deep"), 0o600))
		id := c.Backup(source, "deep").ID
		for range 2 {
			c.OK("restore", id, dest, "--overwrite")
			require.Equal(t, describeExactly(t, source), describeExactly(t, dest))
		}
	})
	t.Run("holes", func(t *testing.T) {
		c, source, dest := c.In(t), t.TempDir(), newDestination(t)
		file, err := os.Create(source + "/sparse")
		require.NoError(t, err)
		defer file.Close()
		_, err = file.WriteAt(e2e.RandomBytes(2, 4096), 1<<20)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(1<<30))
		c.OK("restore", c.Backup(source, "sparse").ID, dest)
		var restored unix.Stat_t
		require.NoError(t, unix.Stat(dest+"/sparse", &restored))
		require.Less(t, restored.Blocks*512, int64(64<<10))
		require.EqualValues(t, 1<<30, restored.Size)
		require.NoError(t, errors.Join(file.Truncate(2<<20), os.Truncate(dest+"/sparse", 2<<20)))
		require.NoError(t, exec.Command("cmp", source+"/sparse", dest+"/sparse").Run())
	})
	t.Run("read-only folders without root", func(t *testing.T) { restoreWithoutRoot(t, c.In(t)) })
}

func restoreWithoutRoot(t *testing.T, c *e2e.Cluster) {
	source, home := t.TempDir(), openToAll(t)
	for _, name := range []string{"one", "sealed/two", "sealed/inner/three"} {
		e2e.WriteFile(t, filepath.Join(source, name), []byte(name))
		allowed(t, unix.Setxattr(filepath.Join(source, name), "user.note", []byte(name), 0))
		require.NoError(t, os.Chmod(filepath.Join(source, name), 0o444))
	}
	unlockAtEnd(t, source)
	for _, name := range []string{"", "sealed", "sealed/inner"} {
		require.NoError(t, os.Chmod(filepath.Join(source, name), 0o555))
	}
	id := c.Backup(source, "sealed").ID
	for from, name := range map[string]string{e2e.Binary(t): "lockvault", c.Config: "client.json"} {
		require.NoError(t, exec.Command("install", "-m", "755", from, filepath.Join(home, name)).Run())
	}
	for range 2 {
		command := unprivileged(exec.Command(home+"/lockvault", "restore", id, home+"/restored", "--overwrite", "--config", home+"/client.json"))
		command.Env = []string{"XDG_CACHE_HOME=" + home}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, e2e.DescribeTree(t, source), e2e.DescribeTree(t, home+"/restored"))
		require.Equal(t, xattrsOf(t, source+"/one"), xattrsOf(t, home+"/restored/one"))
		require.NotContains(t, string(output), "attributes")
		if os.Geteuid() == 0 {
			require.Equal(t, 1, strings.Count(string(output), "could not set the owner of 6 paths"), "%s", output)
		}
	}
}
