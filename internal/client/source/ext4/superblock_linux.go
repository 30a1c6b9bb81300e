package ext4

import (
	"encoding/binary"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Where the superblock is, and where its fields are in it.
const (
	superblockAt = 1024

	mountedAt, countAt, magicAt, stateAt = 0x2C, 0x34, 0x38, 0x3A
	checkedAt, featuresAt, uuidAt        = 0x40, 0x60, 0x68
	writtenAt                            = 0x178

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
	raw, order := page[superblockAt:], binary.LittleEndian
	if order.Uint16(raw[magicAt:]) != magic {
		return superblock{}, errNotExt4
	}
	return superblock{
		Session: Session{
			Volume: [16]byte(raw[uuidAt:]), CheckedAt: order.Uint32(raw[checkedAt:]),
			Count: order.Uint16(raw[countAt:]), MountedAt: order.Uint32(raw[mountedAt:]),
		},
		clean:      order.Uint16(raw[stateAt:]) == validState && order.Uint32(raw[featuresAt:])&needsRecovery == 0,
		writtenKiB: order.Uint64(raw[writtenAt:]),
	}, nil
}
