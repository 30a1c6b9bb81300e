package restore

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// writers holds the paths of the files that this machine's programs have open for writing, as far as this user may see.
// It is for file systems on which no lease tells, and is read when one is first met.
type writers struct{ paths map[string]bool }

// has reports whether a file in a folder is known to be open for writing. On a local disk a lease on it is then refused.
// Only its owner and root may ask, and a file server refuses for other reasons too.
func (w *writers) has(in handle, name string) bool {
	file, err := in.openPresent(name)
	if err != nil {
		return false
	}
	defer func() { _ = file.close() }() // which gives the lease back
	if file.syncsWhole() || file.isOn(unix.OVERLAYFS_SUPER_MAGIC) {
		_, err = unix.FcntlInt(uintptr(file.fd), unix.F_SETLEASE, unix.F_RDLCK)
		return errors.Is(err, unix.EAGAIN)
	}
	if w.paths == nil {
		w.read()
	}
	path, err := os.Readlink("/proc/self/fd/" + strconv.Itoa(file.fd))
	return err == nil && w.paths[path]
}

// read touches none of the files, which may be on a mount that hangs.
func (w *writers) read() {
	w.paths = map[string]bool{}
	descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, descriptor := range descriptors {
		if link, err := os.Lstat(descriptor); err == nil && link.Mode()&unix.S_IWUSR != 0 {
			if path, err := os.Readlink(descriptor); err == nil {
				w.paths[path] = true
			}
		}
	}
}
