package remote

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// roundTrip returns that of a new connection, whose dial took so long. The kernel's own figure leaves out the
// name's lookup and the wait for a processor, which on a busy machine would make every site seem far.
func roundTrip(conn net.Conn, dial time.Duration) time.Duration {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return dial
	}
	trip := dial
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(info.Rtt) * time.Microsecond
			}
		})
	}
	return trip
}
