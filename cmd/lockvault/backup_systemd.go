package main

import (
	"fmt"
	"net"
	"os"
	"time"
)

const (
	// longestStall is how long a backup under systemd may get no further. The package's unit starts with as much.
	longestStall   = 6 * time.Hour
	lifeSignsEvery = time.Minute
)

// lifeSigns has systemd put off its time limit, so that it ends a backup that hangs and none that is only long.
type lifeSigns struct{ last time.Time }

// give does nothing unless the unit asks: the socket may be that of a database which runs backups. See sd_notify(3).
func (l *lifeSigns) give() {
	// LOCKVAULT_NOTIFY gains a time limit that ends only a backup that hangs (not measured). Off, since the socket may be another service's.
	// Turn it on when a unit runs the backup itself, as the package's does. See journal/bugs/C37-timer-loses-nights.md.
	socket := os.Getenv("NOTIFY_SOCKET")
	if socket == "" || os.Getenv("LOCKVAULT_NOTIFY") == "" || time.Since(l.last) < lifeSignsEvery {
		return
	}
	l.last = time.Now()
	// The next sign makes up for one that is lost.
	if conn, err := net.DialUnix("unixgram", nil, &net.UnixAddr{Name: socket}); err == nil {
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		_, _ = fmt.Fprintf(conn, "EXTEND_TIMEOUT_USEC=%d", longestStall.Microseconds())
		_ = conn.Close()
	}
}
