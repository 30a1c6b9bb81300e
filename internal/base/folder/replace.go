package folder

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Replace writes content to a file that was just made beside path, under the name temporary, and then
// gives it path's name. After a power cut path has its old content or the new, and the new once
// Replace has returned. It closes the file.
func Replace[F File](disk Disk[F], file F, temporary, path string, content []byte) error {
	_, err := file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = disk.Rename(temporary, path)
	}
	if err != nil {
		_ = disk.Remove(temporary)
		return err
	}
	return Sync(disk, filepath.Dir(path))
}

// File is an open file or folder.
type File interface {
	io.WriteCloser
	Sync() error
}

// Disk is what this package needs of a file system. A node's vfs.FS is one, and OS another, so
// that a client links no storage engine.
type Disk[F File] interface {
	OpenDir(name string) (F, error)
	MkdirAll(name string, mode fs.FileMode) error
	Rename(from, to string) error
	Remove(name string) error
}

// OS is the machine's own file system.
type OS struct{}

// OpenDir implements Disk.
func (OS) OpenDir(name string) (*os.File, error) { return os.Open(name) }

// MkdirAll implements Disk.
func (OS) MkdirAll(name string, mode fs.FileMode) error { return os.MkdirAll(name, mode) }

// Rename implements Disk.
func (OS) Rename(from, to string) error { return os.Rename(from, to) }

// Remove implements Disk.
func (OS) Remove(name string) error { return os.Remove(name) }
