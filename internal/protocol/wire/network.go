package wire

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Network makes the connections that TLS runs over.
type Network interface {
	Listen(address string) (net.Listener, error)
	Dial(ctx context.Context, address string) (net.Conn, error)
}

// TCP is the real network. Pings do the work of TCP's keep-alives.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	return config.Listen(context.Background(), "tcp", address)
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	dialer, began := net.Dialer{KeepAlive: -1}, time.Now()
	if _, notIP := netip.ParseAddrPort(address); notIP != nil {
		conn, err = dialByName(ctx, dialer, address)
	} else {
		conn, err = dialer.DialContext(ctx, "tcp", address)
	}
	if err != nil {
		return nil, err
	}
	noteDial(time.Since(began))
	// A caller closes only when it wants nothing more delivered, and a reset frees the port at once.
	_ = conn.(*net.TCPConn).SetLinger(0)
	return conn, nil
}
