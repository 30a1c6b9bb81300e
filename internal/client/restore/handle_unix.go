//go:build linux || darwin

package restore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	folderFlags = unix.O_RDONLY | unix.O_DIRECTORY
	ownerWrites = 0o600
	direntBytes = 8 << 10
	// maxXattrListBytes is Linux's limit.
	maxXattrListBytes = 64 << 10
	// labelXattr is one that the system itself puts on everything.
	labelXattr = "security.selinux"
)

var kindBits = [...]uint32{
	tree.File: unix.S_IFREG, tree.Dir: unix.S_IFDIR, tree.Symlink: unix.S_IFLNK,
	tree.FIFO: unix.S_IFIFO, tree.CharDevice: unix.S_IFCHR, tree.BlockDevice: unix.S_IFBLK,
}

// handle is an open file or folder. Names are looked up in it one at a time, so no
// path is too long and no link is followed. It skips os.File's cost of five more
// system calls for each file.
type handle struct {
	fd     int
	isOpen bool
	pool   *pool   // of the folders that are opened below it
	pooled *pooled // in place of fd
	trail  *trail
}

// kindOf returns 0 for a socket.
func kindOf(mode uint32) tree.Kind {
	for kind, bits := range kindBits {
		if bits == mode&unix.S_IFMT {
			return tree.Kind(kind)
		}
	}
	return 0
}

func (s status) private() bool { return s.isDir() && s.mode&0o077 == 0 && int(s.uid) == os.Geteuid() }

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

// at makes a system call with the handle's descriptor.
func (h handle) at(call func(fd int) error) (err error) {
	fd := h.fd
	if h.pooled != nil {
		if fd, err = h.pool.pin(h.pooled); err != nil {
			return err
		}
		defer h.pooled.unpin()
	}
	return uninterrupted(func() error { return call(fd) })
}

func (h handle) open(name string, flags int) (opened handle, err error) {
	err = h.at(func(fd int) (err error) {
		opened.fd, err = unix.Openat(fd, name, flags|unix.O_CLOEXEC, ownerWrites)
		return err
	})
	opened.isOpen, opened.pool = err == nil, h.pool
	return opened, err
}

func (h handle) chmodEntry(name string, mode uint32) error {
	return h.at(func(fd int) error { return unix.Fchmodat(fd, name, mode, 0) })
}

func (h handle) chmod(mode uint32) error {
	return h.at(func(fd int) error { return unix.Fchmod(fd, mode) })
}

// openPath opens the folder that the user named, who may do so through links. It is closed with closeTop.
func openPath(path string) (handle, status, error) {
	folder, err := handle{fd: unix.AT_FDCWD, pool: new(pool)}.open(path, folderFlags)
	if err != nil {
		return folder, status{}, err
	}
	found, err := folder.stat(".")
	if err != nil {
		_ = folder.close()
	}
	return folder, found, err
}

func isLockedPath(path string) bool {
	found, err := handle{fd: unix.AT_FDCWD}.stat(path + "/")
	return err == nil && found.locked()
}

// enterPath is to openPath as enter is to openFolder.
func enterPath(path string) (handle, status, error) {
	found, err := handle{fd: unix.AT_FDCWD}.stat(path + "/")
	if err == nil && found.locked() {
		err = unix.Chmod(path, found.mode|ownerAll)
	}
	if err != nil {
		return handle{}, found, err
	}
	folder, _, err := openPath(path)
	return folder, found, err
}

// enter opens a folder in order to change it, whatever its mode. relock undoes that.
func (h handle) enter(name string, found status) (handle, error) {
	if found.locked() {
		folder, err := h.openFolder(name)
		if err == nil {
			_ = folder.chmod(found.mode | ownerAll) // the change that needs it reports a failure
			return folder, nil
		}
		if err := h.chmodEntry(name, found.mode|ownerAll); err != nil {
			return handle{}, err
		}
	}
	return h.openFolder(name)
}

// beforeRelocking is where tests take the image that a kill would leave.
var beforeRelocking = func() {}

func (h handle) relock(before status) {
	if before.locked() {
		beforeRelocking()
		if h.chmod(before.mode) == nil {
			h.trail.dropSlip()
		}
	}
}

func (h handle) openFolder(name string) (handle, error) {
	folder, err := h.open(name, folderFlags|unix.O_NOFOLLOW)
	if err == nil {
		folder.pooled, folder.trail = h.pool.add(h, name, folder.fd), h.trail.below(name)
	}
	return folder, err
}

// openPresent opens a file of the destination to read it, and does not wait if it has become a FIFO.
func (h handle) openPresent(name string) (handle, error) {
	return h.open(name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_NOCTTY)
}

// openToSync opens a file of the destination whose flags or ACL are to be set and synced.
func (h handle) openToSync(name string) (handle, error) { return h.openPresent(name) }

func (h handle) readLink(name string) string {
	target, n := make([]byte, tree.MaxPathBytes), 0
	if h.at(func(fd int) (err error) { n, err = unix.Readlinkat(fd, name, target); return err }) != nil {
		return ""
	}
	return string(target[:n])
}

// openFile opens a file of the staging, and takes back any mode that it was given.
func (h handle) openFile(name string) (handle, error) {
	if err := h.chmodEntry(name, ownerWrites); err != nil {
		return handle{}, err
	}
	return h.open(name, unix.O_RDONLY|unix.O_NOFOLLOW)
}

func (h handle) createFile(name string, mayExist bool) (handle, error) {
	flags := unix.O_WRONLY | unix.O_CREAT | unix.O_NOFOLLOW
	if !mayExist {
		return h.open(name, flags|unix.O_EXCL)
	}
	_ = h.chmodEntry(name, ownerWrites)
	return h.open(name, flags)
}

func (h handle) createSpecial(name string, e *tree.Entry) error {
	if e.Kind == tree.Symlink {
		return h.at(func(fd int) error { return unix.Symlinkat(e.Target, fd, name) })
	}
	if err := h.at(func(fd int) error {
		return mknod(fd, name, kindBits[e.Kind]|ownerWrites, int(unix.Mkdev(e.Major, e.Minor)))
	}); err != nil {
		return fmt.Errorf("make a %s: %w", e.Kind, err)
	}
	return nil
}

func (h handle) mkdir(name string) error {
	return h.at(func(fd int) error { return unix.Mkdirat(fd, name, ownerAll) })
}

func (h handle) rmdir(name string) error {
	return h.at(func(fd int) error { return unix.Unlinkat(fd, name, unix.AT_REMOVEDIR) })
}

func (h handle) unlink(name string) error {
	return h.at(func(fd int) error { return unix.Unlinkat(fd, name, 0) })
}

func (h handle) truncate(size int64) error {
	return uninterrupted(func() error { return unix.Ftruncate(h.fd, size) })
}

// sync passes over what the file system cannot sync, as some do with folders.
func (h handle) sync() error {
	if err := h.at(unix.Fsync); !errors.Is(err, unix.EINVAL) && !errors.Is(err, unix.ENOTSUP) {
		return err
	}
	return nil
}

func (h handle) close() error {
	if h.pooled != nil {
		return h.pool.drop(h.pooled)
	}
	return unix.Close(h.fd)
}

// closeTop closes what openPath gave, and all the folders below it.
func (h handle) closeTop() {
	h.pool.empty()
	_ = h.close()
}

// steady keeps a folder open until it is closed: to hold its lock, or because its name may cease to lead to it.
func (h handle) steady() (_ handle, err error) {
	if h.pooled != nil {
		h.fd, err = h.pool.take(h.pooled)
		h.pooled = nil
	}
	return h, err
}

func (h handle) rename(name string, to handle, as string) error {
	return h.at(func(from int) error { return to.at(func(to int) error { return unix.Renameat(from, name, to, as) }) })
}

// renameToFree replaces nothing. A file system that cannot promise that, such as NFS, is asked just before.
func (h handle) renameToFree(name string, to handle, as string) error {
	err := h.at(func(from int) error { return to.at(func(to int) error { return renameExclusive(from, name, to, as) }) })
	if !errors.Is(err, unix.EINVAL) && !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if _, err := to.stat(as); !errors.Is(err, unix.ENOENT) {
		return cmp.Or[error](err, unix.EEXIST)
	}
	return h.rename(name, to, as)
}

func (h handle) link(name string, in handle, as string) error {
	return h.at(func(from int) error { return in.at(func(to int) error { return unix.Linkat(from, name, to, as, 0) }) })
}

// isApart reports whether a rename failed because the two folders can share nothing.
func isApart(err error) bool { return errors.Is(err, unix.EXDEV) }

// fileLimit is how many files the process may have open.
func fileLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, 1<<20))
}

// nextData returns the first offset from this one on that is not in a hole, as far as the file system tells.
func (h handle) nextData(offset int64) int64 {
	at, err := unix.Seek(h.fd, offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return tree.MaxFileSize
	}
	return max(at, offset)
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
	err = h.at(func(fd int) error {
		names = nil
		if _, err := unix.Seek(fd, 0, 0); err != nil {
			return err
		}
		for buffer := make([]byte, direntBytes); ; {
			n, err := unix.ReadDirent(fd, buffer)
			if err != nil || n == 0 {
				return err
			}
			_, _, names = unix.ParseDirent(buffer[:n], -1, names)
		}
	})
	return names, err
}

// entries is names with each entry's kind.
func (h handle) entries() ([]fs.DirEntry, error) {
	again, err := h.open(".", folderFlags)
	if err != nil {
		return nil, err
	}
	folder := os.NewFile(uintptr(again.fd), "a folder")
	defer func() { _ = folder.Close() }()
	return folder.ReadDir(-1)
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
	return h.removeXattrs(func(name string) bool { return name == tree.DefaultACL || name == tree.AccessACL })
}

// lacksKey reports whether some of a folder's names are scrambled.
func (h handle) lacksKey(names []string) (lacks bool) {
	_ = h.at(func(fd int) error { lacks = source.LacksKey(fd, names); return nil }) // nothing can be deleted from one that is lost
	return lacks
}

func (h handle) xattrNames() ([]string, error) { return target{self: h}.xattrNames() }

// xattrNames leaves out the labels that the system itself puts on everything, and its copies of ACLs.
func (t target) xattrNames() (names []string, err error) {
	read := func(list []byte) (size int, err error) {
		if t.self.isOpen {
			err = t.self.at(func(fd int) (err error) { size, err = unix.Flistxattr(fd, list); return err })
		} else {
			err = t.in.at(func(fd int) (err error) { size, err = unix.Llistxattr(pathTo(fd, t.name), list); return err })
		}
		return size, err
	}
	if size, err := read(nil); size == 0 && err == nil || errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	list := make([]byte, maxXattrListBytes)
	size, err := read(list)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(strings.Split(string(list[:size]), "\x00"), func(name string) bool { return name == "" || name == labelXattr || tree.Xattr{Name: name}.IsACLCopy() }), nil
}

func (h handle) removeXattrs(unwanted func(name string) bool) error {
	names, err := h.xattrNames()
	for _, name := range names {
		if unwanted(name) {
			err = errors.Join(err, h.at(func(fd int) error { return unix.Fremovexattr(fd, name) }))
		}
	}
	return err
}

func (t target) hasXattr(xattr tree.Xattr) bool {
	value, size := make([]byte, len(xattr.Value)+1), 0
	var err error
	if t.self.isOpen {
		err = t.self.at(func(fd int) (err error) { size, err = unix.Fgetxattr(fd, xattr.Name, value); return err })
	} else {
		err = t.in.at(func(fd int) (err error) {
			size, err = unix.Lgetxattr(pathTo(fd, t.name), xattr.Name, value)
			return err
		})
	}
	return err == nil && string(value[:size]) == xattr.Value
}

func (t target) chown(uid, gid int) error {
	if t.self.isOpen {
		return t.self.at(func(fd int) error { return unix.Fchown(fd, uid, gid) })
	}
	return t.in.at(func(fd int) error { return unix.Fchownat(fd, t.name, uid, gid, unix.AT_SYMLINK_NOFOLLOW) })
}

func (t target) chmod(mode uint32) error {
	if t.self.isOpen {
		return t.self.chmod(mode)
	}
	return t.in.chmodEntry(t.name, mode)
}

// setModTime sets the access time too, which a backup does not keep.
func (t target) setModTime(modified time.Time) error {
	stamp, err := unix.TimeToTimespec(modified)
	if err != nil {
		return err
	}
	return t.in.at(func(fd int) error {
		return unix.UtimesNanoAt(fd, t.name, []unix.Timespec{stamp, stamp}, unix.AT_SYMLINK_NOFOLLOW)
	})
}

func (t target) setXattr(xattr tree.Xattr) (err error) {
	if t.self.isOpen {
		err = t.self.at(func(fd int) error { return unix.Fsetxattr(fd, xattr.Name, []byte(xattr.Value), 0) })
	} else {
		err = t.in.at(func(fd int) error { return unix.Lsetxattr(pathTo(fd, t.name), xattr.Name, []byte(xattr.Value), 0) })
	}
	switch {
	case err == nil:
		return nil
	case errors.Is(err, unix.ENOSPC) && t.in.hasRoom(): // it is the inode that has none
		return fmt.Errorf("set %s: %s", xattr.Name, err.Error())
	}
	return fmt.Errorf("set %s: %w", xattr.Name, err)
}

// These are more than a file system sets aside in order to store one attribute. A tmpfs takes an inode for each KiB of it.
const nearlyFullBytes, nearlyFullInodes = 1 << 20, 66

func (h handle) hasRoom() bool {
	var found unix.Statfs_t
	if h.at(func(fd int) error { return unix.Fstatfs(fd, &found) }) != nil {
		return true
	}
	return (found.Blocks == 0 || found.Bavail*uint64(found.Bsize) >= nearlyFullBytes) && (found.Files == 0 || found.Ffree >= nearlyFullInodes)
}

// mayChange says why names could not be added to a folder or taken out, even once it is unlocked.
func (h handle) mayChange(found status) error {
	err := h.at(func(fd int) error { return unix.Faccessat(fd, ".", unix.W_OK, unix.AT_EACCESS) })
	if errors.Is(err, unix.EACCES) && found.locked() {
		return nil
	}
	return err
}

func survivesUTF16(string) bool { return true } // names are bytes here

// holdDrives has nothing to do, since "C:" is a name like any other here.
func (*handle) holdDrives(bool) {}
