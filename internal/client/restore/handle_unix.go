//go:build linux || darwin

package restore

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	folderFlags = unix.O_RDONLY | unix.O_DIRECTORY
	ownerWrites = 0o600
	direntBytes = 8 << 10
	fewFiles    = 64 // see sync.go
	// maxXattrListBytes is Linux's limit.
	maxXattrListBytes = 64 << 10
)

// handle is an open file or folder. Names are looked up in it one at a time, so no
// path is too long and no link is followed. It skips os.File's cost of five more
// system calls for each file.
type handle struct {
	fd     int
	isOpen bool
}

// status is what a restore needs to know of an entry on disk.
type status struct {
	isDir    bool
	mounted  bool // it is the top of a file system
	device   uint64
	mode     uint32
	uid, gid uint32
}

func (s status) private() bool { return s.isDir && s.mode&0o077 == 0 && int(s.uid) == os.Geteuid() }

// locked reports whether a folder's mode keeps us out, and we could change that.
func (s status) locked() bool {
	return s.mode&ownerAll != ownerAll && s.uid != 0 && int(s.uid) == os.Geteuid()
}

func isFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// uninterrupted repeats a call that a signal cut short, as network file systems allow.
func uninterrupted(call func() error) error {
	for {
		if err := call(); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func (h handle) open(name string, flags int) (opened handle, err error) {
	err = uninterrupted(func() (err error) {
		opened.fd, err = unix.Openat(h.fd, name, flags|unix.O_CLOEXEC, ownerWrites)
		return err
	})
	opened.isOpen = err == nil
	return opened, err
}

// enterPath is enter for the folder that the user named, who may do so through links.
func enterPath(path string) (handle, status, error) {
	here := handle{fd: unix.AT_FDCWD}
	found, err := here.stat(path + "/")
	if err == nil && found.locked() {
		err = unix.Chmod(path, found.mode|ownerAll)
	}
	if err != nil {
		return handle{}, found, err
	}
	folder, err := here.open(path, folderFlags)
	return folder, found, err
}

// enter opens a folder in order to change it, whatever its mode. relock undoes that.
func (h handle) enter(name string, found status) (handle, error) {
	if found.locked() {
		folder, err := h.openFolder(name)
		if err == nil {
			_ = unix.Fchmod(folder.fd, found.mode|ownerAll) // the change that needs it reports a failure
			return folder, nil
		}
		if err := unix.Fchmodat(h.fd, name, found.mode|ownerAll, 0); err != nil {
			return handle{}, err
		}
	}
	return h.openFolder(name)
}

func (h handle) relock(before status) {
	if before.locked() {
		_ = unix.Fchmod(h.fd, before.mode)
	}
}

func (h handle) openFolder(name string) (handle, error) {
	return h.open(name, folderFlags|unix.O_NOFOLLOW)
}

// openFile opens a file of the staging, and takes back any mode that it was given.
func (h handle) openFile(name string) (handle, error) {
	if err := unix.Fchmodat(h.fd, name, ownerWrites, 0); err != nil {
		return handle{}, err
	}
	return h.open(name, unix.O_RDONLY|unix.O_NOFOLLOW)
}

func (h handle) createFile(name string, mayExist bool) (handle, error) {
	flags := unix.O_WRONLY | unix.O_CREAT | unix.O_NOFOLLOW
	if !mayExist {
		return h.open(name, flags|unix.O_EXCL)
	}
	_ = unix.Fchmodat(h.fd, name, ownerWrites, 0)
	return h.open(name, flags)
}

func (h handle) createSpecial(name string, e *tree.Entry) error {
	if e.Kind == tree.Symlink {
		return unix.Symlinkat(e.Target, h.fd, name)
	}
	kind := map[tree.Kind]uint32{tree.FIFO: unix.S_IFIFO, tree.CharDevice: unix.S_IFCHR, tree.BlockDevice: unix.S_IFBLK}[e.Kind]
	if err := h.mknod(name, kind|ownerWrites, int(unix.Mkdev(e.Major, e.Minor))); err != nil {
		return fmt.Errorf("make a %s: %w", e.Kind, err)
	}
	return nil
}

func (h handle) mkdir(name string) error  { return unix.Mkdirat(h.fd, name, ownerAll) }
func (h handle) rmdir(name string) error  { return unix.Unlinkat(h.fd, name, unix.AT_REMOVEDIR) }
func (h handle) unlink(name string) error { return unix.Unlinkat(h.fd, name, 0) }
func (h handle) truncate(size int64) error {
	return uninterrupted(func() error { return unix.Ftruncate(h.fd, size) })
}

// sync passes over what the file system cannot sync, as some do with folders.
func (h handle) sync() error {
	if err := uninterrupted(func() error { return unix.Fsync(h.fd) }); !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOTSUP) {
		return err
	}
	return nil
}

func (h handle) close() error { return unix.Close(h.fd) }

func (h handle) rename(name string, to handle) error { return unix.Renameat(h.fd, name, to.fd, name) }

func (h handle) link(name string, in handle, as string) error {
	return unix.Linkat(h.fd, name, in.fd, as, 0)
}

func (h handle) writeAt(data []byte, offset int64) error {
	for len(data) > 0 {
		n, err := unix.Pwrite(h.fd, data, offset)
		if err == nil {
			data, offset = data[n:], offset+int64(n)
		} else if !errors.Is(err, unix.EINTR) {
			return err
		}
	}
	return nil
}

// readAt reports whether it filled data.
func (h handle) readAt(data []byte, offset int64) bool {
	n, _ := unix.Pread(h.fd, data, offset)
	return n == len(data)
}

// names lists a folder from its start.
func (h handle) names() (names []string, err error) {
	if _, err := unix.Seek(h.fd, 0, 0); err != nil {
		return nil, err
	}
	for buffer := make([]byte, direntBytes); ; {
		var n int
		if err := uninterrupted(func() (err error) { n, err = unix.ReadDirent(h.fd, buffer); return err }); err != nil || n == 0 {
			return names, err
		}
		_, _, names = unix.ParseDirent(buffer[:n], -1, names)
	}
}

// lock keeps other restores out until the handle is closed.
func (h handle) lock() error {
	// Some network file systems lock no folders. A restore is still wanted there.
	if errors.Is(unix.Flock(h.fd, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
		return errors.New("another restore of this backup is using it")
	}
	return nil
}

// disinherit keeps a folder from passing its ACL on to new entries.
func (h handle) disinherit() error {
	return h.removeXattrs(func(name string) bool { return name == snapshot.DefaultACL || name == snapshot.AccessACL })
}

// removeXattrs leaves the labels that the system itself puts on everything.
func (h handle) removeXattrs(unwanted func(name string) bool) error {
	size, err := unix.Flistxattr(h.fd, nil)
	if size == 0 || errors.Is(err, unix.ENOTSUP) {
		return nil
	}
	list := make([]byte, maxXattrListBytes)
	if size, err = unix.Flistxattr(h.fd, list); err != nil {
		return err
	}
	for name := range strings.SplitSeq(string(list[:size]), "\x00") {
		if name != "" && name != "security.selinux" && unwanted(name) {
			err = errors.Join(err, unix.Fremovexattr(h.fd, name))
		}
	}
	return err
}

func (t target) chown(uid, gid int) error {
	if t.self.isOpen {
		return unix.Fchown(t.self.fd, uid, gid)
	}
	return unix.Fchownat(t.in.fd, t.name, uid, gid, unix.AT_SYMLINK_NOFOLLOW)
}

func (t target) chmod(mode uint32) error {
	if t.self.isOpen {
		return unix.Fchmod(t.self.fd, mode)
	}
	return unix.Fchmodat(t.in.fd, t.name, mode, 0)
}

// setModTime sets the access time too, which a backup does not keep.
func (t target) setModTime(modified time.Time) error {
	stamp, err := unix.TimeToTimespec(modified)
	if err != nil {
		return err
	}
	return unix.UtimesNanoAt(t.in.fd, t.name, []unix.Timespec{stamp, stamp}, unix.AT_SYMLINK_NOFOLLOW)
}

func (t target) setXattr(xattr tree.Xattr) (err error) {
	if t.self.isOpen {
		err = unix.Fsetxattr(t.self.fd, xattr.Name, []byte(xattr.Value), 0)
	} else {
		err = unix.Lsetxattr(t.in.pathTo(t.name), xattr.Name, []byte(xattr.Value), 0)
	}
	if err != nil {
		// ENOSPC here means that the inode has no room, and not that the disk has none.
		return fmt.Errorf("set %s: %s", xattr.Name, err.Error())
	}
	return nil
}
