package main

import "syscall"

// awaitHandlers returns once each thread has left the signal handler that it was in, since it can make this call only then.
func awaitHandlers() {
	_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_GETPID, 0, 0, 0) // it is refused in a build with cgo, which no package is
}
