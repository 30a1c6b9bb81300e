//go:build !linux

package s3

import "net"

// hasHungUp cannot tell here. Endpoints are released only for Linux.
func hasHungUp(*net.TCPConn) bool { return false }
