//go:build !linux

package remote

import (
	"net"
	"time"
)

// roundTrip returns that of a new connection, whose dial took so long.
func roundTrip(_ net.Conn, dial time.Duration) time.Duration { return dial }
