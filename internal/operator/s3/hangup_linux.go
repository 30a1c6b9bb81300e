package s3

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasHungUp reports whether a connection has been closed or reset. It sees that behind bytes that have not been read.
func hasHungUp(conn *net.TCPConn) (closed bool) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return true
	}
	err = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		closed = err == nil && info.State != unix.BPF_TCP_ESTABLISHED
	})
	return closed || err != nil
}
