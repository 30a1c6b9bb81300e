package main

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// exitField is that of /proc/PID/stat. It is set before a dying process closes its files.
const exitField = 49

// The kernel's PIDFD_GET_INFO and struct pidfd_info.
const processInfoRequest = 0xC040FF0B

type processInfo struct {
	mask   uint64
	_      [52]byte
	status syscall.WaitStatus
}

// watchDeath returns a test of whether a hang-up has killed a process. Before Linux 6.15 it can tell only until that is reaped.
func watchDeath(of process) func() bool {
	handle, _ := unix.PidfdOpen(of.id, 0) // it lasts as long as this process; without it the request fails
	return func() bool {
		info := processInfo{mask: unix.PIDFD_INFO_EXIT}
		status := syscall.WaitStatus(readProcess(of.id).number(exitField))
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(handle), processInfoRequest, uintptr(unsafe.Pointer(&info)))
		if errno == 0 && info.mask&unix.PIDFD_INFO_EXIT != 0 {
			status = info.status
		}
		return status.Signal() == syscall.SIGHUP
	}
}
