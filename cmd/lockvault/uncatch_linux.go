package main

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// uncatchStops leaves the signals that stop a node to the kernel. After signal.Reset they would
// still pass through a handler of Go's, on a thread that an exec can end first.
func uncatchStops() error {
	if os.Getpid() == 1 {
		return nil // the kernel drops the signals that a container's first process does not catch
	}
	const signalSetBytes = 8
	var byDefault [4]uint64 // a sigaction of zeros
	for _, stop := range []unix.Signal{unix.SIGINT, unix.SIGTERM} {
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(stop), uintptr(unsafe.Pointer(&byDefault)), 0, signalSetBytes, 0, 0); errno != 0 {
			return os.NewSyscallError("rt_sigaction", errno)
		}
	}
	return nil
}
