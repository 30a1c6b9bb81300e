package fusefs

import (
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// These are experiments, chosen by LOCKVAULT_MOUNT_TRIAL: see journal/mount.md.
var trial = os.Getenv("LOCKVAULT_MOUNT_TRIAL")

var device = sync.OnceValue(func() int32 {
	for fd := range 256 {
		if target, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd)); target == "/dev/fuse" {
			return int32(fd)
		}
	}
	return -1
})

// spinning is a reply after which the thread polls for the next request, and so need not be woken for it.
type spinning struct {
	fuse.ReadResult
	data []byte
}

func (s spinning) Slices() ([][]byte, fuse.Status) { return [][]byte{s.data}, fuse.OK }

func (s spinning) Done() {
	for began := time.Now(); time.Since(began) < 200*time.Microsecond; {
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: device(), Events: unix.POLLIN}}, 0); ready > 0 {
			return
		}
	}
}
