package source

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// fiemapUnwritten is the kernel's FIEMAP_EXTENT_UNWRITTEN.
const fiemapUnwritten = 0x800

// fiemapOfOne is the kernel's struct fiemap with one struct fiemap_extent.
type fiemapOfOne struct {
	fiemap
	logical, _, bytes, _, _ uint64
	extentFlags, _, _, _    uint32
}

// unwritten returns the first stretch between two offsets that fallocate has set aside. SEEK_DATA calls those holes.
func (h handle) unwritten(from, to int64) (start, end int64, found bool) {
	request := fiemapOfOne{fiemap: fiemap{start: uint64(from), length: uint64(to - from), count: 1}}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(h), fiemapRequest, uintptr(unsafe.Pointer(&request)))
	start, end = max(int64(request.logical), from), min(int64(request.logical+request.bytes), to)
	return start, end, errno == 0 && request.mapped == 1 && request.extentFlags&fiemapUnwritten != 0 && start < end
}
