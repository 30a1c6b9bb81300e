package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/internal/client/source"
)

// settleTime is how long a device gets to finish the writes that it has been given.
const settleTime = 30 * time.Second

type device struct {
	*os.File
	size int64
}

// watchedDevice is a device that is open for a backup. It is read twice, since the kernel's counters miss many writes:
// all if statistics are off, and those to the disk, the file or the storage array that lies under it.
type watchedDevice struct {
	*device
	readings *source.Readings
	opened   string // see writes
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

func openDevice(ctx context.Context, path string) (Reader, error) {
	d, err := newDevice(path, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	return d.watch(ctx), nil
}

func (d *device) watch(ctx context.Context) *watchedDevice {
	watched := &watchedDevice{device: d, readings: source.NewReadings(ctx, d), opened: d.writes()}
	d.dropCache()
	return watched
}

func watchDevice(ctx context.Context, file *os.File) (_ io.ReaderAt, held func() bool) {
	watched := (&device{File: file}).watch(ctx)
	return watched, func() bool { return watched.Unchanged() == nil }
}

// dropCache has the next reads go to the device. A file system on it writes past its cache, which may so hold old bytes.
func (d *device) dropCache() { _ = unix.Fadvise(int(d.Fd()), 0, 0, unix.FADV_DONTNEED) } // no device refuses it

func openDeviceForWriting(path string) (Writer, error) {
	d, err := newDevice(path, os.O_RDWR|unix.O_EXCL)
	if errors.Is(err, unix.EBUSY) {
		return nil, errors.New("it is mounted, or in use in another way")
	}
	if err != nil {
		return nil, err
	}
	d.dropCache()
	return d, nil
}

func (d *device) Size() int64 { return d.size }

func (*watchedDevice) ProvesZeros() bool { return true }
func (*watchedDevice) HasBitmap() bool   { return false }
func (*watchedDevice) Origin() Origin    { return Origin{} }

func (d *watchedDevice) Extents(offset int64) ([]Extent, error) {
	return []Extent{{Length: d.size - offset}}, nil
}

func (d *watchedDevice) ReadAt(into []byte, offset int64) (int, error) {
	return d.readings.ReadAt(into, offset)
}

func (d *watchedDevice) Unchanged() error {
	if d.writes() != d.opened {
		return errChanged
	}
	d.dropCache()
	if !d.readings.Hold() {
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

func isWriteOnly(file *os.File) (is bool) {
	if raw, err := file.SyscallConn(); err == nil { // Fd would make a pipe block
		_ = raw.Control(func(fd uintptr) { // it is open
			flags, _ := unix.FcntlInt(fd, unix.F_GETFL, 0)
			is = flags&unix.O_ACCMODE == unix.O_WRONLY
		})
	}
	return is
}

// OpenAgain opens a readable regular file or block device anew, or returns nil. Whoever shares the first may set flags on it,
// as dd does with O_DIRECT, under which other reads fail.
func OpenAgain(file *os.File) *os.File {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() && info.Mode().Type() != os.ModeDevice || isWriteOnly(file) {
		return nil
	}
	again, _ := os.Open(fmt.Sprint("/proc/self/fd/", file.Fd())) // another user may have opened the first
	return again
}
