package archive

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// dropPages invalidates a mapping of the file. F_NOCACHE would still serve the pages that are in memory.
func dropPages(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	return errors.Join(unix.Msync(mapped, unix.MS_INVALIDATE), unix.Munmap(mapped))
}
