package source

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// handle is an open file or folder. Windows lists no change time and no inode,
// so its stamps do not prove a file unchanged.
type handle struct{ file *os.File }

func lost(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return ErrVanished
	}
	return err
}

func openNamed(osPath string, _ bool) (handle, error) {
	file, err := os.Open(osPath)
	return handle{file}, lost(err)
}

func (h handle) path(name string) string {
	return filepath.Join(h.file.Name(), filepath.FromSlash(name))
}

func (h handle) open(path string, _ *Node, _ bool) (handle, error) {
	return openNamed(h.path(path), false)
}
func (h handle) Close()                                        { _ = h.file.Close() } // it was only read
func (h handle) names() ([]string, error)                      { return h.file.Readdirnames(-1) }
func (h handle) ReadAt(into []byte, offset int64) (int, error) { return h.file.ReadAt(into, offset) }
func (handle) Data(offset, size int64) (int64, int64, error)   { return offset, size, nil }
func (handle) subfolders() map[string]bool                     { return nil }
func (handle) madeByKernel(string) bool                        { return false }
func statNamed(osPath string, n *Node) error                   { return n.fill(os.Stat(osPath)) }

func (h handle) lstat(name string, n *Node) error {
	info, err := os.Lstat(h.path(name))
	if err := n.fill(info, err); err != nil || info.Mode()&fs.ModeIrregular == 0 {
		return err
	}
	if _, err := os.Readlink(h.path(name)); err == nil { // a junction
		n.Kind, n.Size = tree.Symlink, 0
	}
	return nil
}

func (handle) subvolumeMade(string) time.Time { return time.Time{} }
func (handle) refusesRenames() bool           { return false }

func (h handle) born(name string) (time.Time, error) {
	info, err := os.Lstat(h.path(name))
	if err != nil {
		return time.Time{}, lost(err)
	}
	return time.Unix(0, info.Sys().(*syscall.Win32FileAttributeData).CreationTime.Nanoseconds()), nil
}

func (n *Node) fill(info fs.FileInfo, err error) error {
	if err != nil {
		return lost(err)
	}
	mode := info.Mode()
	mode &^= fs.ModeIrregular // a reparse point, as cloud drives make them
	n.SetFileMode(mode)
	n.ModTime, n.ChangeTime = info.ModTime(), info.ModTime()
	if n.Kind == tree.File {
		n.Size = info.Size()
	}
	return nil
}

func (h handle) describe(_, osPath string, n *Node) (err error) {
	if n.Kind == tree.Symlink {
		n.Target, err = os.Readlink(osPath)
	}
	return lost(err)
}

// WidenPipe does nothing on this system.
func WidenPipe(syscall.Conn) {}

func handleOf(file *os.File) handle { return handle{file: file} }
