package restore

import (
	"errors"

	"golang.org/x/sys/unix"
)

const hasDirect = true

// openDirect opens a file whose file system says that it takes direct writes of whole blocks.
func (h handle) openDirect(name string) (handle, error) {
	var found unix.Statx_t
	if err := h.at(func(fd int) error { return unix.Statx(fd, name, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_DIOALIGN, &found) }); err != nil {
		return handle{}, err
	}
	if found.Dio_offset_align == 0 || max(found.Dio_offset_align, found.Dio_mem_align) > blockBytes {
		return handle{}, errors.ErrUnsupported
	}
	return h.open(name, unix.O_WRONLY|unix.O_NOFOLLOW|unix.O_DIRECT)
}

func (h handle) reserve(offset, length int64) error {
	return uninterrupted(func() error { return unix.Fallocate(h.fd, 0, offset, length) })
}
