package btrfs

import (
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's BTRFS_IOC_FS_INFO, GET_SUBVOL_INFO, TREE_SEARCH, SYNC, START_SYNC and WAIT_SYNC.
const (
	infoRequest      = 0x8400941F
	subvolumeRequest = 0x81F8943C
	searchRequest    = 0xD0009411
	syncRequest      = 0x9408
	startRequest     = 0x80089418
	waitRequest      = 0x40089416
)

const (
	// TopInode is the inode number of each subvolume's top folder.
	TopInode = 256
	// StubInode is that of the empty folder which a snapshot has in place of a nested subvolume.
	StubInode = 2

	readOnlyFlag  = 1          // BTRFS_ROOT_SUBVOL_RDONLY
	inPlaceFlag   = 0x00800000 // FS_NOCOW_FL
	extentDataKey = 108
	// maxWritten bounds the answer of WrittenSince to 32 MiB.
	maxWritten = 4 << 20
)

// UUID names a file system or a subvolume.
type UUID = [16]byte

func ioctl(fd int, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}

// Subvolume describes a subvolume or a snapshot.
type Subvolume struct {
	FileSystem, ID UUID
	// Origin is the subvolume that it is a snapshot of, or zero.
	Origin UUID
	// MadeIn is the transaction that made it.
	MadeIn uint64
	Made   time.Time
	// Pristine marks a read-only snapshot that has never been changed. It is its origin as of MadeIn.
	Pristine bool
}

// subvolumeInfo is the kernel's struct btrfs_ioctl_get_subvol_info_args.
type subvolumeInfo struct {
	_                       [280]byte
	_, flags                uint64
	id, origin, _           UUID
	changedIn, madeIn, _, _ uint64
	_, made, _, _           struct {
		seconds  int64
		nanos, _ uint32
	}
	_ [64]byte
}

// Describe returns the subvolume that holds an open file or folder. It fails on other file systems.
func Describe(fd int) (Subvolume, error) {
	var fs unix.Statfs_t
	if err := unix.Fstatfs(fd, &fs); err != nil {
		return Subvolume{}, err
	}
	if uint32(fs.Type) != unix.BTRFS_SUPER_MAGIC {
		return Subvolume{}, errors.ErrUnsupported
	}
	var whole struct {
		_, id UUID
		_     [992]byte
	}
	var info subvolumeInfo
	err := errors.Join(ioctl(fd, infoRequest, unsafe.Pointer(&whole)), ioctl(fd, subvolumeRequest, unsafe.Pointer(&info)))
	return Subvolume{
		FileSystem: whole.id, ID: info.id, Origin: info.origin, MadeIn: info.madeIn,
		Made:     time.Unix(info.made.seconds, int64(info.made.nanos)),
		Pristine: isPristine(info.origin, info.flags, info.changedIn, info.madeIn),
	}, err
}

func isPristine(origin UUID, flags, changedIn, madeIn uint64) bool {
	return origin != UUID{} && flags&readOnlyFlag != 0 && changedIn <= madeIn
}

// Commit puts all that has been written to the file system on its disks, and returns the last transaction that is there.
// No crash can give that number to another. Unlike syncfs, it takes no report of a failed write from the program that is owed it.
func Commit(fd int) (generation uint64, err error) {
	for _, request := range []uintptr{syncRequest, startRequest, waitRequest} {
		if err := ioctl(fd, request, unsafe.Pointer(&generation)); err != nil {
			return 0, err
		}
	}
	return generation, nil
}

// MayBeOverwritten reports whether a write to an open file may leave its extents' generations as they are.
// That is so under "chattr +C", but for the first write to each block after a snapshot.
func MayBeOverwritten(fd int) bool {
	flags, err := unix.IoctlGetUint32(fd, unix.FS_IOC_GETFLAGS)
	return err != nil || flags&inPlaceFlag != 0
}

// search is the kernel's struct btrfs_ioctl_search_args. It finds the items from one key to another, where a key is
// an inode, a type and an offset, but only in tree blocks of the given generations.
type search struct {
	tree, minInode, maxInode, minOffset, maxOffset, minGeneration, maxGeneration uint64
	minType, maxType, items                                                      uint32
	_                                                                            [36]byte
	found                                                                        [3992]byte
}

// itemHeaderBytes is the size of struct btrfs_ioctl_search_header.
const itemHeaderBytes = 32

// MaySearch reports whether this process may call WrittenSince, which needs CAP_SYS_ADMIN.
func MaySearch(fd int) bool {
	return ioctl(fd, searchRequest, unsafe.Pointer(&search{items: 1})) == nil
}

// HasChecksums reports whether a write past the file system would make a file of the subvolume unreadable. It needs CAP_SYS_ADMIN.
// Files with "chattr +C" have none, nor have those that were made under the mount option nodatasum.
func HasChecksums(fd int, inode uint64) bool {
	const flagsAt, noChecksumsFlag = 64, 1 // of the kernel's struct btrfs_inode_item
	s := search{minInode: inode, maxInode: inode, minType: inodeItemKey, maxType: inodeItemKey, maxGeneration: math.MaxUint64, items: 1}
	if ioctl(fd, searchRequest, unsafe.Pointer(&s)) != nil || s.items == 0 {
		return false
	}
	return binary.LittleEndian.Uint64(s.found[itemHeaderBytes+flagsAt:])&noChecksumsFlag == 0
}

// WrittenSince returns, in order, the inodes in a subvolume that have an extent of a later generation.
// It visits only the parts of the tree that have changed. Writes that are still in memory do not show.
func WrittenSince(fd int, generation uint64) (inodes []uint64, _ error) {
	for found, err := range changedSince(generation).all(fd) {
		if err != nil {
			return nil, err
		}
		known := len(inodes) > 0 && inodes[len(inodes)-1] == found.inode
		if known || found.kind != extentDataKey || binary.LittleEndian.Uint64(found.data) <= generation {
			continue
		}
		if inodes = append(inodes, found.inode); len(inodes) >= maxWritten {
			return nil, errors.New("too many files have been written to list them")
		}
	}
	return inodes, nil
}

// changedSince finds all the items in the tree blocks of later generations.
func changedSince(generation uint64) *search {
	return &search{
		maxInode: math.MaxUint64, maxType: math.MaxUint8, maxOffset: math.MaxUint64,
		minGeneration: generation + 1, maxGeneration: math.MaxUint64,
	}
}

// item is one that a search has found. Its data is valid until the next.
type item struct {
	inode uint64
	kind  uint32
	data  []byte
}

// all yields what the search finds in a subvolume, in order, or ends with an error.
func (s *search) all(fd int) iter.Seq2[item, error] {
	return func(yield func(item, error) bool) {
		order := binary.NativeEndian
		for ; ; s.advance() {
			s.items = math.MaxUint16
			if err := ioctl(fd, searchRequest, unsafe.Pointer(s)); err != nil {
				yield(item{}, err)
				return
			}
			if s.items == 0 {
				return
			}
			rest := s.found[:]
			for range s.items {
				s.minInode, s.minOffset, s.minType = order.Uint64(rest[8:]), order.Uint64(rest[16:]), order.Uint32(rest[24:])
				end := itemHeaderBytes + order.Uint32(rest[28:])
				if !yield(item{s.minInode, s.minType, rest[itemHeaderBytes:end]}, nil) {
					return
				}
				rest = rest[end:]
			}
		}
	}
}

// advance moves the search's start to the next key.
func (s *search) advance() {
	switch {
	case s.minOffset < math.MaxUint64:
		s.minOffset++
	case s.minType < math.MaxUint8:
		s.minType, s.minOffset = s.minType+1, 0
	default:
		s.minInode, s.minType, s.minOffset = s.minInode+1, 0, 0
	}
}
