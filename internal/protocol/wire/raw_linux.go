package wire

import (
	"cmp"
	"io"
	"net"
	"os"
	"strconv"
	"syscall"
	"unsafe"
)

// A trial: TRIAL_KIB sets the size of a system call, and TRIAL_RAW hides socket calls from the scheduler.
var (
	trialKiB, _ = strconv.Atoi(os.Getenv("TRIAL_KIB"))
	gatherBytes = cmp.Or(trialKiB, 240) << 10
	trialRaw    = os.Getenv("TRIAL_RAW") != ""
)

func read(conn net.Conn, p []byte) (n int, err error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok || !trialRaw {
		return conn.Read(p)
	}
	raw, _ := tcp.SyscallConn()
	if n, err = rawCall(raw.Read, syscall.SYS_READ, p); n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func write(conn net.Conn, p []byte) (done int, err error) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok || !trialRaw {
		return conn.Write(p)
	}
	raw, _ := tcp.SyscallConn()
	for n := 0; done < len(p) && err == nil; done += n {
		n, err = rawCall(raw.Write, syscall.SYS_WRITE, p[done:])
	}
	return done, err
}

func rawCall(await func(func(uintptr) bool) error, trap uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := await(func(fd uintptr) bool {
		n, _, errno = syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)))
		return errno != syscall.EAGAIN
	})
	if err == nil && errno != 0 {
		err = errno
	}
	if err != nil {
		return 0, err
	}
	return int(n), nil
}
