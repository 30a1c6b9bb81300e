//go:build unix

package archive

import (
	"errors"
	"os"
	"syscall"
)

// dropCached has the next reads of a file go to its medium.
func dropCached(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// The pages of a copy that has just been made stay in memory until they are written. Read-only media cannot sync.
	if err := file.Sync(); errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return dropPages(file)
}
