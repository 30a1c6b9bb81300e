package fusefs

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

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

type spinning struct{ fuse.ReadResult }

func (s spinning) Done() {
	for began := time.Now(); time.Since(began) < 200*time.Microsecond; {
		fd := unix.PollFd{Fd: device(), Events: unix.POLLIN}
		if ready, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&fd)), 1, uintptr(unsafe.Pointer(new(unix.Timespec))), 0, 0, 0); ready > 0 {
			return
		}
	}
}

func (s spinning) Slices() ([][]byte, fuse.Status) {
	data, status := s.Bytes(nil)
	return [][]byte{data}, status
}

var (
	reads, callersCPU atomic.Int64
	pinned            sync.Map
)

func tryOn(in *fuse.ReadIn, result fuse.ReadResult) fuse.ReadResult {
	if strings.Contains(trial, "follow") {
		if reads.Add(1)%64 == 1 {
			stat, _ := os.ReadFile("/proc/" + strconv.Itoa(int(in.Pid)) + "/stat")
			cpu, _ := strconv.Atoi(strings.Fields(string(stat))[38])
			callersCPU.Store(int64(cpu))
		}
		cpu := callersCPU.Load()
		if was, _ := pinned.Swap(unix.Gettid(), cpu); was != cpu {
			runtime.LockOSThread()
			var set unix.CPUSet
			set.Set(int(cpu))
			_ = unix.SchedSetaffinity(0, &set)
			if strings.Contains(trial, "idle") {
				_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
			}
		}
	}
	if strings.Contains(trial, "spin") && result != nil {
		return spinning{result}
	}
	return result
}
