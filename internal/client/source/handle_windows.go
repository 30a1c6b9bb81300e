package source

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/base/winfile"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const skippedCloud = "it is kept only in a cloud drive, and reading it would download it"

// inShadow is added to the device of what lies in a shadow copy, which has its origin's serial number.
const inShadow = 1 << 32

var (
	errLocked   = errors.New("another program has locked it: use --snapshot to save it")
	errOddName  = errors.New(`Windows cannot open a name with ":" or "\" in it`) //nolint:staticcheck // it starts with a proper name
	errNoFolder = errors.New("it is not a folder")
)

// handle is an open file or folder. All under a named folder is opened from that folder's handle.
type handle struct{ file *os.File }

func handleOf(file *os.File) handle { return handle{file} }

// named gives this package's errors for some of the system's. A share that has gone must not pass for a deleted file.
func named(err error) error {
	switch {
	case errors.Is(err, windows.ERROR_FILE_NOT_FOUND) || errors.Is(err, windows.ERROR_PATH_NOT_FOUND):
		return ErrVanished
	case errors.Is(err, windows.ERROR_SHARING_VIOLATION) || errors.Is(err, windows.ERROR_LOCK_VIOLATION):
		return errLocked
	}
	return err
}

func openNamed(osPath string, folder bool) (handle, error) {
	winfile.MayReadAll()
	file, err := winfile.OpenFollowing(osPath, windows.FILE_GENERIC_READ)
	if err != nil || !folder {
		return handle{file}, named(err)
	}
	if info, err := winfile.Stat(file); err != nil || !info.IsFolder() {
		handle{file}.Close()
		return handle{}, cmp.Or(err, errNoFolder)
	}
	return handle{file}, nil
}

// openAt opens a link itself, if the path ends in one.
func (h handle) openAt(path string, access uint32) (handle, winfile.Info, error) {
	if strings.ContainsAny(path, `:\`) { // it would lead to another file, or to a stream
		return handle{}, winfile.Info{}, errOddName
	}
	file, err := winfile.OpenAt(h.file, path, access)
	if err != nil {
		return handle{}, winfile.Info{}, named(err)
	}
	info, err := winfile.Stat(file)
	if err != nil {
		handle{file}.Close()
	}
	return handle{file}, info, err
}

// open opens n, which is at a path under h. It follows no link at the path's end and, if careful, none on the way.
func (h handle) open(path string, n *Node, careful bool) (handle, error) {
	if name, rest, more := strings.Cut(path, "/"); more && careful {
		folder, err := h.open(name, &Node{Entry: tree.Entry{Kind: tree.Dir}}, false)
		if err != nil {
			return folder, err
		}
		defer folder.Close()
		return folder.open(rest, n, true)
	}
	opened, info, err := h.openAt(path, windows.FILE_GENERIC_READ)
	switch {
	case err != nil:
		return opened, err
	case info.Tag != 0 && !info.Filtered() || n.Kind == tree.Dir && !info.IsFolder():
		opened.Close()
		return handle{}, errReplaced
	case !info.Filtered():
		return opened, nil
	}
	defer opened.Close()
	file, err := winfile.OpenFilteredAt(h.file, path, windows.FILE_GENERIC_READ)
	if err != nil {
		return handle{}, named(err)
	}
	if now, err := winfile.Stat(file); err != nil || now.ID != info.ID || now.Volume != info.Volume {
		handle{file}.Close()
		return handle{}, cmp.Or(err, errReplaced)
	}
	return handle{file}, nil
}

func (h handle) ReadAt(into []byte, offset int64) (int, error) {
	n, err := h.file.ReadAt(into, offset)
	return n, named(err)
}

func (h handle) Close()                                      { _ = h.file.Close() } // it was only read
func (h handle) names() ([]string, error)                    { return h.file.Readdirnames(-1) }
func (handle) Data(offset, size int64) (int64, int64, error) { return offset, size, nil }
func (handle) subfolders() map[string]bool                   { return nil }
func (handle) madeByKernel(string) bool                      { return false }
func (handle) subvolumeMade(string) time.Time                { return time.Time{} }
func (handle) refusesRenames() bool                          { return false }
func (h handle) isInShadow() bool                            { return strings.HasPrefix(h.file.Name(), winfile.DevicePrefix) }

// statNamed follows links.
func statNamed(osPath string, n *Node) error {
	winfile.MayReadAll()
	file, err := winfile.OpenFollowing(osPath, windows.FILE_READ_ATTRIBUTES|windows.READ_CONTROL)
	if err != nil {
		return named(err)
	}
	defer handle{file}.Close()
	return handle{file}.Stat(n)
}

// look asks a name's own file. No program's lock keeps it from that.
func (h handle) look(name string) (winfile.Info, error) {
	opened, info, err := h.openAt(name, windows.FILE_READ_ATTRIBUTES)
	if err == nil {
		opened.Close()
	}
	return info, err
}

func (h handle) lstat(name string, n *Node) error {
	info, err := h.look(name)
	if err != nil {
		return err
	}
	if h.fill(n, info); info.IsInCloud() {
		n.Kind, n.Size, n.Skipped = 0, 0, skippedCloud
	}
	return nil
}

func (h handle) born(name string) (time.Time, error) {
	info, err := h.look(name)
	return info.Created, err
}

// fill describes h itself, or something under it.
func (h handle) fill(n *Node, info winfile.Info) {
	n.SetFileMode(info.Mode())
	n.ModTime, n.ChangeTime = info.Modified, info.Changed
	n.Inode, n.Device, n.links, n.Linked = info.ID, uint64(info.Volume), uint64(info.Links), info.Links > 1 && n.Kind == tree.File
	if h.isInShadow() {
		n.Device += inShadow
	}
	if n.Kind == tree.File {
		n.Size = info.Size
	}
}

// describe completes the node of a link in h.
func (h handle) describe(name, osPath string, n *Node) error {
	link, _, err := h.openAt(name, windows.FILE_READ_ATTRIBUTES|windows.READ_CONTROL)
	if err != nil {
		return err
	}
	defer link.Close()
	if err := link.Stat(n); err != nil || n.Kind != tree.Symlink {
		return cmp.Or(err, errReplaced)
	}
	n.Target, err = os.Readlink(osPath)
	return named(err)
}

// evalLinks also resolves junctions. Some volumes cannot tell a file's path.
func evalLinks(path string) (string, error) {
	if resolved, err := winfile.Resolve(path); err == nil {
		return resolved, nil
	}
	return filepath.EvalSymlinks(path)
}

// WidenPipe does nothing on this system.
func WidenPipe(syscall.Conn) {}
