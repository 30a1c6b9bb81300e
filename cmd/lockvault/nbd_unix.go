//go:build unix

package main

import (
	"net"
	"syscall"
)

// listenPrivately makes a socket that no other user can connect to, even for a moment. NBD asks for no password.
func listenPrivately(path string) (net.Listener, error) {
	defer syscall.Umask(syscall.Umask(0o077))
	return net.Listen("unix", path)
}
