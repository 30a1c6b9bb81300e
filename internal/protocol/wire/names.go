package wire

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A name server may be silent, as when it stood at a site that is lost. The resolver then takes seconds to try the next,
// which is far longer than a node may be silent. So a lookup has its own time, and is not repeated for every connection.
//
// The resolver may also hang only on the names of the lost site. So once this process has reached any node, calls wait
// for a lookup only twice as long as that took. The lookup itself goes on, and the node is up again when it succeeds.

// lookupTimeout outlasts the resolver's usual two tries at each of three servers.
const lookupTimeout = 35 * time.Second

var errLateLookup = errors.New("no name server answers")

// lookingUpKey holds an *atomic.Bool in a dial's context, which is true while the dial waits for the resolver.
type lookingUpKey struct{}

// lastReached has the netip.AddrPort at which each address with a host name last took a connection.
// A stale one does no harm, since the handshake says who is there.
var lastReached sync.Map

// slowestDial is the longest time.Duration that a dial has taken to succeed, with its lookup. It is 0 until one has.
var slowestDial atomic.Int64

func noteDial(took time.Duration) {
	for known := slowestDial.Load(); known < int64(took); known = slowestDial.Load() {
		slowestDial.CompareAndSwap(known, int64(took))
	}
}

// lookupPatience is how long calls wait for a lookup.
func lookupPatience() time.Duration {
	return max(cmp.Or(2*time.Duration(slowestDial.Load()), lookupTimeout), DefaultPatience)
}

// dialByName dials where a name last led. If that fails, the name is looked up again for later dials.
func dialByName(ctx context.Context, dialer net.Dialer, address string) (net.Conn, error) {
	if last, known := lastReached.Load(address); known {
		conn, err := dialer.DialContext(ctx, "tcp", last.(netip.AddrPort).String())
		if err != nil {
			go forgetIfMoved(address)
		}
		return conn, err
	}
	if lookingUp, asked := ctx.Value(lookingUpKey{}).(*atomic.Bool); asked {
		lookingUp.Store(true)
		defer lookingUp.Store(false)
		dialer.Control = func(string, string, syscall.RawConn) error {
			lookingUp.Store(false)
			return nil
		}
	}
	dialer.Timeout = lookupTimeout
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		lastReached.Store(address, conn.RemoteAddr().(*net.TCPAddr).AddrPort())
	}
	return conn, err
}

// forgetIfMoved keeps what is known of a name only if the name has no other address, or the resolver is silent.
func forgetIfMoved(address string) {
	last, known := lastReached.Load(address)
	if !known {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(address) // it has been dialled
	found, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if slices.ContainsFunc(found, func(ip netip.Addr) bool { return ip.Unmap() != last.(netip.AddrPort).Addr().Unmap() }) {
		lastReached.CompareAndDelete(address, last)
	}
}

// isSilentResolver reports whether a dial failed because no name server answered.
func isSilentResolver(err error) bool {
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	return isLookup && lookup.IsTimeout
}
