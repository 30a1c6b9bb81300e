package s3

import (
	"net"
	"time"

	"golang.org/x/sync/semaphore"
)

// Many clients send a whole body before they read the answer. If the endpoint closed the connection after a refusal, their
// next write would fail, and they would report that in place of the refusal. So it stops writing, and reads on (RFC 9112, 9.6).

const (
	// A connection lingers until it is silent for lingerSilence, and for longestLinger at most.
	lingerSilence, longestLinger = 2 * time.Second, 10 * time.Minute
	// Beyond maxLingering at once, connections are just closed.
	maxLingering = 1024
)

// linger closes a connection in the background, if one of the places is free.
func linger(conn *net.TCPConn, places *semaphore.Weighted) error {
	if conn.CloseWrite() != nil || !places.TryAcquire(1) {
		return conn.Close()
	}
	_ = conn.SetReadDeadline(time.Now().Add(lingerSilence)) // which also ends a read that is under way
	go func() {
		defer places.Release(1)
		defer conn.Close()
		unwanted := make([]byte, pieceBytes)
		for began := time.Now(); time.Since(began) < longestLinger; {
			if _, err := conn.Read(unwanted); err != nil {
				return
			}
			_ = conn.SetReadDeadline(time.Now().Add(lingerSilence)) // if it fails, so does the read
		}
	}()
	return nil
}
