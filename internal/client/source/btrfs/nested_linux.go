package btrfs

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"math"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The tree that lists the subvolumes, and the type of their items.
const rootTree, rootItemKey = 1, 132

// rootItem is the start of the kernel's struct btrfs_root_item, which has no padding.
type rootItem struct {
	_                 [208]byte
	Flags             uint64
	References        uint32
	_                 [27]byte
	ID, Origin, _     UUID
	ChangedIn, MadeIn uint64
}

// BehindStub returns the subvolume that a stub in a snapshot's open folder stands for, wherever that has moved since.
// Only its ID, Origin and Pristine are set. It needs CAP_SYS_ADMIN, and fails as fs.ErrNotExist if the subvolume is deleted.
func BehindStub(folder int, name string) (Subvolume, error) {
	id, err := listedNumber(folder, name)
	if err != nil {
		return Subvolume{}, err
	}
	s := search{
		tree: rootTree, minInode: id, maxInode: id, minType: rootItemKey, maxType: rootItemKey,
		maxOffset: math.MaxUint64, maxGeneration: math.MaxUint64, items: 1,
	}
	if err := ioctl(folder, searchRequest, unsafe.Pointer(&s)); err != nil {
		return Subvolume{}, err
	}
	var item rootItem
	if _, err := binary.Decode(s.found[itemHeaderBytes:], binary.LittleEndian, &item); err != nil {
		return Subvolume{}, err
	}
	if s.items == 0 || item.References == 0 {
		return Subvolume{}, fs.ErrNotExist
	}
	return Subvolume{ID: item.ID, Origin: item.Origin, Pristine: isPristine(item.Origin, item.Flags, item.ChangedIn, item.MadeIn)}, nil
}

// listedNumber returns the number that a folder lists beside a name. For a stub, that is still its subvolume's.
func listedNumber(folder int, name string) (uint64, error) {
	fd, err := unix.Openat(folder, ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.Close(fd) }()
	const lengthAt, nameAt = 16, 19 // in the kernel's struct linux_dirent64
	buffer := make([]byte, 32<<10)
	for {
		n, err := unix.Getdents(fd, buffer)
		if n <= 0 {
			return 0, errors.Join(errors.New("its folder does not list it"), err)
		}
		for rest := buffer[:n]; len(rest) > 0; rest = rest[binary.NativeEndian.Uint16(rest[lengthAt:]):] {
			if unix.ByteSliceToString(rest[nameAt:]) == name {
				return binary.NativeEndian.Uint64(rest), nil
			}
		}
	}
}
