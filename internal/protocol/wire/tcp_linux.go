package wire

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// directConn reads and writes without telling the Go scheduler that it enters the kernel.
// The socket never blocks, but a write over a short path takes long enough for the scheduler
// to think so, and to wake a second thread in its place.
type directConn struct {
	*net.TCPConn
	raw         syscall.RawConn
	read, write transfer
}

// transfer is one direction's system call.
type transfer struct {
	mu    sync.Mutex
	call  uintptr
	bytes []byte
	moved int
	errno syscall.Errno
	try   func(fd uintptr) (done bool)
}

func direct(conn *net.TCPConn) net.Conn {
	c := &directConn{TCPConn: conn, read: transfer{call: syscall.SYS_READ}, write: transfer{call: syscall.SYS_WRITE}}
	c.raw, _ = conn.SyscallConn() // it fails only on a nil connection
	c.read.try, c.write.try = c.read.once, c.write.once
	return c
}

func (t *transfer) once(fd uintptr) (done bool) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		var n uintptr
		n, _, t.errno = syscall.RawSyscall(t.call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.bytes))), uintptr(len(t.bytes)))
		t.moved = int(n)
	}
	return t.errno != syscall.EAGAIN
}

// run moves some of p, and has wait park the goroutine until it can.
func (t *transfer) run(op string, p []byte, wait func(func(uintptr) bool) error) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes = p
	err := wait(t.try)
	if t.bytes = nil; err != nil {
		return 0, err
	} else if t.errno != 0 {
		return 0, &net.OpError{Op: op, Net: "tcp", Err: os.NewSyscallError(op, t.errno)}
	}
	return t.moved, nil
}

func (c *directConn) Read(p []byte) (int, error) {
	n, err := c.read.run("read", p, c.raw.Read)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *directConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.write.run("write", p[written:], c.raw.Write)
		written += n
	}
	return written, err
}
