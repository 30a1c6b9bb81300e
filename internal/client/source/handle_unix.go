//go:build linux || darwin

package source

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	// A FIFO or a terminal that has taken a file's place must not hold the backup up.
	openFlags = unix.O_RDONLY | unix.O_CLOEXEC | unix.O_NONBLOCK | unix.O_NOCTTY
	// The most that Linux returns for a list of attributes or for one value.
	scratchBytes = 64 << 10
	blockBytes   = 512
)

var scratch = sync.Pool{New: func() any { return new([scratchBytes]byte) }}

// handle is an open file or folder. An os.File would cost several more system calls each.
type handle int

func handleOf(file *os.File) handle { return handle(file.Fd()) }

// uninterrupted repeats a system call that a signal cut short, and names the error of a lost file.
func uninterrupted[T any](call func() (T, error)) (T, error) {
	for {
		switch result, err := call(); {
		case err == nil:
			return result, nil
		case errors.Is(err, unix.ENOENT):
			return result, ErrVanished
		case !errors.Is(err, unix.EINTR):
			return result, err
		}
	}
}

func check(call func() error) error {
	_, err := uninterrupted(func() (struct{}, error) { return struct{}{}, call() })
	return err
}

func (h handle) openat(path string, flags int) (handle, error) {
	fd, err := uninterrupted(func() (int, error) { return unix.Openat(int(h), path, openFlags|flags, 0) })
	if flags&noAccessTime != 0 && errors.Is(err, unix.EPERM) { // only for its owner
		return h.openat(path, flags&^noAccessTime)
	}
	if errors.Is(err, unix.EWOULDBLOCK) { // a file server's lease is being broken
		fd, err = uninterrupted(func() (int, error) { return unix.Openat(int(h), path, (openFlags|flags)&^unix.O_NONBLOCK, 0) })
	}
	return handle(fd), err
}

func openNamed(osPath string, folder bool) (handle, error) {
	flags := noAccessTime
	if folder {
		flags |= unix.O_DIRECTORY
	}
	return handle(unix.AT_FDCWD).openat(osPath, flags)
}

// open opens n, which is at a path under h.
func (h handle) open(path string, n *Node, careful bool) (handle, error) {
	flags := unix.O_NOFOLLOW | noAccessTime
	if n.Kind == tree.Dir {
		flags |= unix.O_DIRECTORY
	}
	if path == "" {
		path = "."
	}
	dir := h
	for careful = careful || len(path) > maxDirectPath; ; {
		name, rest, more := strings.Cut(path, "/")
		var next handle
		var err error
		if more = more && careful; more {
			next, err = dir.openat(name, unix.O_NOFOLLOW|unix.O_DIRECTORY)
		} else {
			next, err = dir.openat(path, flags)
		}
		if dir != h {
			dir.Close()
		}
		if errors.Is(err, unix.ELOOP) || errors.Is(err, unix.ENOTDIR) {
			err = errReplaced
		}
		if err != nil || !more {
			return next, err
		}
		dir, path = next, rest
	}
}

func (h handle) Close() { _ = unix.Close(int(h)) } // it was only read

func (h handle) names() (names []string, err error) {
	buffer := scratch.Get().(*[scratchBytes]byte)
	defer scratch.Put(buffer)
	for {
		n, err := uninterrupted(func() (int, error) { return unix.ReadDirent(int(h), buffer[:]) })
		if err != nil || n == 0 {
			return names, err
		}
		_, _, names = unix.ParseDirent(buffer[:n], -1, names)
	}
}

// subfolders goes by the folder's own record of each name, which no mount hides.
func (h handle) subfolders() map[string]bool {
	again, err := h.openat(".", unix.O_DIRECTORY)
	if err != nil {
		return nil
	}
	dir := os.NewFile(uintptr(again), ".")
	defer func() { _ = dir.Close() }()
	entries, _ := dir.ReadDir(-1) // any that are missing are asked themselves
	folders := map[string]bool{}
	for _, entry := range entries {
		folders[entry.Name()] = entry.IsDir()
	}
	return folders
}

func (h handle) ReadAt(into []byte, offset int64) (done int, err error) {
	for done < len(into) {
		n, err := uninterrupted(func() (int, error) { return unix.Pread(int(h), into[done:], offset+int64(done)) })
		if err != nil {
			return done, err
		}
		if n == 0 {
			return done, io.EOF
		}
		done += n
	}
	return done, nil
}

// Data counts room that was allocated and never written as data, so that it comes back allocated.
// It joins neighbours, since the system's answers end wherever the page cache does, and a file must be cut alike each time.
func (h handle) Data(offset, size int64) (start, end int64, err error) {
	start, end, err = h.allocated(offset, size)
	for err == nil && end < size {
		next, nextEnd, err := h.allocated(end, size)
		if err != nil || next > end {
			return start, end, err
		}
		end = nextEnd
	}
	return start, end, err
}

func (h handle) allocated(offset, size int64) (start, end int64, err error) {
	start, end, err = h.written(offset, size)
	if err == nil && start > offset {
		if from, to, found := h.unwritten(offset, start); found {
			return from, to, nil
		}
	}
	return start, end, err
}

func (h handle) written(offset, size int64) (start, end int64, err error) {
	if start, err = unix.Seek(int(h), offset, unix.SEEK_DATA); err == nil {
		end, err = unix.Seek(int(h), start, unix.SEEK_HOLE)
	}
	switch {
	case errors.Is(err, unix.ENXIO) || err == nil && start >= size:
		return size, size, nil
	case err != nil || start < offset || end <= start: // this file system cannot tell
		return offset, size, nil
	}
	return start, min(end, size), nil
}

var kindsByType = map[uint32]tree.Kind{
	unix.S_IFREG: tree.File, unix.S_IFDIR: tree.Dir, unix.S_IFLNK: tree.Symlink,
	unix.S_IFIFO: tree.FIFO, unix.S_IFCHR: tree.CharDevice, unix.S_IFBLK: tree.BlockDevice,
}

//nolint:unconvert // the fields' types differ between systems
func (n *Node) fill(st *unix.Stat_t) {
	n.Kind, n.Mode, n.UID, n.GID = kindsByType[uint32(st.Mode)&unix.S_IFMT], uint32(st.Mode)&0o7777, st.Uid, st.Gid
	n.ModTime, n.ChangeTime = time.Unix(st.Mtim.Unix()), time.Unix(st.Ctim.Unix())
	n.Inode, n.Device, n.Linked = uint64(st.Ino), uint64(st.Dev), st.Nlink > 1 && n.Kind != tree.Dir
	n.links = uint64(st.Nlink)
	switch n.Kind {
	case tree.File:
		n.Size, n.Sparse = st.Size, int64(st.Blocks)*blockBytes < st.Size
	case tree.CharDevice, tree.BlockDevice:
		n.Major, n.Minor = unix.Major(uint64(st.Rdev)), unix.Minor(uint64(st.Rdev))
	default:
	}
}

func (h handle) statAt(path string, flags int, n *Node) error {
	var st unix.Stat_t
	err := check(func() error { return unix.Fstatat(int(h), path, &st, flags) })
	if err == nil {
		n.fill(&st)
	}
	return err
}

func (h handle) lstat(name string, n *Node) error { return h.statAt(name, unix.AT_SYMLINK_NOFOLLOW, n) }

// statNamed follows symlinks.
func statNamed(osPath string, n *Node) (err error) {
	if err = handle(unix.AT_FDCWD).statAt(osPath, 0, n); err == nil {
		n.Xattrs, n.XattrErr = readXattrs(
			func(into []byte) (int, error) { return unix.Listxattr(osPath, into) },
			func(name string, into []byte) (int, error) { return unix.Getxattr(osPath, name, into) })
	}
	return err
}

// Stat reads the stamps last, so that they show any change to the attributes meanwhile.
func (h handle) Stat(n *Node) (err error) {
	n.Xattrs, n.XattrErr = readXattrs(
		func(into []byte) (int, error) { return unix.Flistxattr(int(h), into) },
		func(name string, into []byte) (int, error) { return unix.Fgetxattr(int(h), name, into) })
	return h.statWithFlags(n)
}

func (h handle) target(name string) (string, error) {
	buffer := scratch.Get().(*[scratchBytes]byte)
	defer scratch.Put(buffer)
	length, err := uninterrupted(func() (int, error) { return unix.Readlinkat(int(h), name, buffer[:]) })
	if err != nil {
		return "", err
	}
	return string(buffer[:length]), nil
}

// describe completes the node of something in h that is never opened.
func (h handle) describe(name, osPath string, n *Node) (err error) {
	if n.Kind == tree.Symlink {
		if n.Target, err = h.plainTarget(name); err != nil {
			return err
		}
	}
	if len(osPath) > maxDirectPath {
		osPath = h.shortPath(name, osPath)
	}
	n.Xattrs, n.XattrErr = readXattrs(
		func(into []byte) (int, error) { return unix.Llistxattr(osPath, into) },
		func(name string, into []byte) (int, error) { return unix.Lgetxattr(osPath, name, into) })
	return nil
}

func evalLinks(path string) (string, error) { return filepath.EvalSymlinks(path) }
