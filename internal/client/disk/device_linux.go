package disk

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// settleTime is how long a device gets to finish the writes that it has been given.
const settleTime = 30 * time.Second

type device struct {
	*os.File
	size   int64
	opened string // see writes
}

func newDevice(path string, flags int) (*device, error) {
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, err
	}
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &device{File: file, size: size}, nil
}

func openDevice(path string) (Reader, error) {
	d, err := newDevice(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	d.opened = d.writes()
	// A file system on the device writes past the device's own cache, which may so hold old bytes.
	_ = unix.Fadvise(int(d.Fd()), 0, 0, unix.FADV_DONTNEED) // no device refuses it
	return d, nil
}

func openDeviceForWriting(path string) (Writer, error) {
	d, err := newDevice(path, os.O_RDWR|unix.O_EXCL)
	if errors.Is(err, unix.EBUSY) {
		return nil, errors.New("it is mounted, or in use in another way")
	}
	return d, err
}

func (d *device) Size() int64   { return d.size }
func (*device) HasBitmap() bool { return false }
func (*device) Origin() Origin  { return Origin{} }
func (d *device) Extents(offset int64) ([]Extent, error) {
	return []Extent{{Length: d.size - offset}}, nil
}

func (d *device) Unchanged() error {
	if d.writes() != d.opened {
		return errChanged
	}
	return nil
}

// writes returns the kernel's counts of the sectors that were written and discarded, or "" where /sys is hidden.
// It first has the cached writes done. It must not wait with fsync, which would take a failure's report from their writer.
func (d *device) writes() (counts string) {
	var st unix.Stat_t
	_ = unix.Fstat(int(d.Fd()), &st) // if these fail, there are no counts
	_ = unix.SyncFileRange(int(d.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	field := func(file string, index int) string {
		text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/%s", unix.Major(st.Rdev), unix.Minor(st.Rdev), file))
		if all := strings.Fields(string(text)); index < len(all) && all[index] != "0" {
			return all[index] + " "
		}
		return ""
	}
	const writesInFlight, sectorsWritten, sectorsDiscarded = 1, 6, 13
	for began := time.Now(); field("inflight", writesInFlight) != "" && time.Since(began) < settleTime; {
		time.Sleep(10 * time.Millisecond)
	}
	return field("stat", sectorsWritten) + field("stat", sectorsDiscarded)
}

func (d *device) Zero(offset, length int64) error {
	span := [2]int64{offset, length}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, d.Fd(), unix.BLKZEROOUT, uintptr(unsafe.Pointer(&span))); errno != 0 {
		return errno
	}
	return nil
}
