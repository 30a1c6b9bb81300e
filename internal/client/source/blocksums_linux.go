package source

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// fileExtent is the kernel's struct fiemap_extent.
type fileExtent struct {
	logical, physical, length uint64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

// The kernel's FIEMAP_EXTENT_LAST and FIEMAP_EXTENT_UNWRITTEN. An unwritten extent reads as zeros.
const extentIsLast, extentIsUnwritten = 1, 0x800

const extentsPerCall = 64

// eachExtent visits a file's extents in order. It first waits for them to be written, since they change until then.
func (h handle) eachExtent(visit func(fileExtent)) error {
	var request struct {
		fiemap
		extents [extentsPerCall]fileExtent
	}
	for start := uint64(0); ; {
		request.fiemap = fiemap{start: start, length: math.MaxUint64 - start, flags: fiemapSync, count: extentsPerCall}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(h), fiemapRequest, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return errno
		}
		for _, x := range request.extents[:request.mapped] {
			visit(x)
			start = x.logical + x.length
		}
		if request.mapped == 0 || request.extents[request.mapped-1].flags&extentIsLast != 0 {
			return nil
		}
	}
}

// sumBlocks joins extents that follow each other, since the kernel may split one list in different places.
func (h handle) sumBlocks(file *Node) (sum blockSum, ok bool) {
	hash := sha256.New()
	write := func(numbers ...uint64) { _ = binary.Write(hash, binary.BigEndian, numbers) } // a hash takes all
	write(uint64(file.ChangeTime.UnixNano()))
	var run fileExtent
	endRun := func() { write(run.logical, run.physical, run.length, uint64(run.flags)) }
	err := h.eachExtent(func(x fileExtent) {
		x.flags &= extentIsUnwritten
		if x.logical == run.logical+run.length && x.physical == run.physical+run.length && x.flags == run.flags {
			run.length += x.length
			return
		}
		endRun()
		run = x
	})
	endRun()
	return blockSum(file.Inode<<32 | uint64(binary.BigEndian.Uint32(hash.Sum(nil)))), err == nil
}

// inspect opens a listed file for what its listing lacks. It reports false if the file is no longer as it was listed.
func (d *Disk) inspect(file *Node) (sum blockSum, xattrs []tree.Xattr, ok bool) {
	h, err := d.open(file, false)
	if err != nil {
		return 0, nil, false
	}
	defer h.Close()
	now := *file
	if h.Stat(&now) != nil || now.Device != file.Device || !SameVersion(&now.Entry, &file.Entry) {
		return 0, nil, false
	}
	sum, ok = h.sumBlocks(file)
	return sum, now.Xattrs, ok
}

func (d *Disk) sumBlocks(file *Node) (sum blockSum, ok bool) {
	sum, _, ok = d.inspect(file)
	return sum, ok
}

// ext4Bridge compares what debugfs can change in an inode without a trace in the superblock or the stamps.
func (d *Disk) ext4Bridge(earlier blockSums) bridge {
	return func(file *Node, old *tree.Entry) bool {
		before, found := earlier.find(file.Inode)
		if !found {
			return false
		}
		sum, xattrs, ok := d.inspect(file)
		return ok && sum == before && slices.Equal(xattrs, old.Xattrs)
	}
}

func (h handle) isOnExt4() bool {
	var fs unix.Statfs_t
	return unix.Fstatfs(int(h), &fs) == nil && uint32(fs.Type) == unix.EXT4_SUPER_MAGIC
}
