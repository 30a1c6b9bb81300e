//go:build unix

package cache

import (
	"os"

	"golang.org/x/sys/unix"
)

func freeBytes(folder string) uint64 {
	var fs unix.Statfs_t
	_ = unix.Statfs(folder, &fs) // which then shows none
	return fs.Bavail * uint64(fs.Bsize)
}

func createFleeting(path string) (*os.File, error) {
	defer os.Remove(path)
	return os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
}
