package ext4

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Where the superblock is, and where its fields are in it.
const (
	superblockAt, superblockBytes = 1024, 1024

	mountedAt, countAt, magicAt, stateAt = 0x2C, 0x34, 0x38, 0x3A
	checkedAt, featuresAt, uuidAt        = 0x40, 0x60, 0x68
	writtenAt, writtenKiBAt, checksumAt  = 0x30, 0x178, 0x3FC

	magic = 0xEF53
	// validState is the state of a volume without errors. One without a journal also loses it while it is mounted.
	validState = 1
	// needsRecovery is a feature that a volume with a journal has while it is mounted for writing, and after a crash.
	needsRecovery = 4
	pageBytes     = 4096
)

var errNotExt4 = errors.New("it is not an ext4 volume")

// Session is one time that a volume was mounted for writing.
type Session struct {
	Volume [16]byte
	// CheckedAt is the time of the last full fsck, which starts the count again.
	CheckedAt uint32
	Count     uint16
	MountedAt uint32
}

type superblock struct {
	Session // the present one, or else the last
	clean   bool
	// writtenKiB is how much has ever been written to the volume, also by e2fsck.
	writtenKiB uint64
	// writtenAt is when the kernel, e2fsck, debugfs or their like last wrote the superblock.
	writtenAt uint32
	// sum is of all its bytes. steadySum leaves out those that e2fsck changes on a clean volume.
	sum, steadySum uint64
}

// readSuperblock reads it from the device itself, past the cache.
func readSuperblock(device string, flags int) (superblock, error) {
	file, err := os.OpenFile(device, os.O_RDONLY|unix.O_DIRECT|unix.O_NONBLOCK|flags, 0)
	if err != nil {
		return superblock{}, err
	}
	defer file.Close()
	page, err := unix.Mmap(-1, 0, pageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS) // for its alignment
	if err != nil {
		return superblock{}, err
	}
	defer func() { _ = unix.Munmap(page) }()
	if _, err := file.ReadAt(page, 0); err != nil {
		return superblock{}, err
	}
	return parseSuperblock(page[superblockAt:][:superblockBytes])
}

func parseSuperblock(raw []byte) (superblock, error) {
	order := binary.LittleEndian
	if len(raw) != superblockBytes || order.Uint16(raw[magicAt:]) != magic {
		return superblock{}, errNotExt4
	}
	return superblock{
		Session: Session{
			Volume: [16]byte(raw[uuidAt:]), CheckedAt: order.Uint32(raw[checkedAt:]),
			Count: order.Uint16(raw[countAt:]), MountedAt: order.Uint32(raw[mountedAt:]),
		},
		clean:      order.Uint16(raw[stateAt:]) == validState && order.Uint32(raw[featuresAt:])&needsRecovery == 0,
		writtenKiB: order.Uint64(raw[writtenKiBAt:]),
		writtenAt:  order.Uint32(raw[writtenAt:]),
		sum:        sumOf(raw),
		steadySum:  sumOf(slices.Concat(raw[:writtenAt], raw[writtenAt+4:writtenKiBAt], raw[writtenKiBAt+8:checksumAt])),
	}, nil
}

func sumOf(data []byte) uint64 {
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}
