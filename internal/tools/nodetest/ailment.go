package nodetest

import (
	"bytes"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const (
	// SlowSync is what one sync took on a disk capped at 20 operations a second.
	SlowSync = 450 * time.Millisecond
	// firstResend is TCP's least wait before it sends a lost packet again. The wait then doubles.
	firstResend = 200 * time.Millisecond
)

// Ailment makes a process slow, or its disk fail. A nil one is health.
type Ailment struct {
	Sync  time.Duration // what each sync takes; they queue
	Delay time.Duration // added to all that it sends
	Loss  float64       // the share of what it sends that is lost
	// Broken, if set, is a folder in which all writes fail.
	Broken string
	// Full, if set, is a folder in which no file can be made.
	Full string
	// Hung, if set, is a folder in which all writes wait until the ailment is over.
	Hung string
}

// Ail gives every node the ailment.
func (c *Cluster) Ail(ailing *Ailment) {
	for _, m := range c.Machines {
		m.Process.Ailing.Store(ailing)
	}
}

// diskDelay makes the process's syncs wait their turn.
func (p *Process) diskDelay() errorfs.Injector {
	var mu sync.Mutex
	var free time.Time
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		if ailing := p.Ailing.Load(); ailing != nil && ailing.Broken != "" && strings.HasPrefix(op.Path, ailing.Broken+"/") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return errorfs.ErrInjected
		}
		if ailing := p.Ailing.Load(); ailing != nil && ailing.Full != "" && strings.HasPrefix(op.Path, ailing.Full+"/") && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		if ailing := p.Ailing.Load(); ailing != nil && ailing.Hung != "" && strings.HasPrefix(op.Path, ailing.Hung+"/") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for p.Ailing.Load() == ailing {
				time.Sleep(SlowSync)
			}
		}
		// No backup waits for the databases' syncs. They are made under locks, which would stop simulated time.
		database := strings.HasPrefix(op.Path, "/data/index") || strings.HasPrefix(op.Path, "/data/cell/state")
		if ailing := p.Ailing.Load(); ailing != nil && !database && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
			mu.Lock()
			wait := min(max(time.Until(free), 0), 4*SlowSync) + ailing.Sync
			free = time.Now().Add(wait)
			mu.Unlock()
			time.Sleep(wait)
		}
		return nil
	})
}

func (a *Ailment) transit() (took time.Duration) {
	if a == nil {
		return 0
	}
	for wait := firstResend; rand.Float64() < a.Loss; wait *= 2 {
		took += wait
	}
	return took + a.Delay
}

// ailingConn delivers writes late and in order, without making the writer wait.
type ailingConn struct {
	net.Conn
	of     *Process
	closed atomic.Bool
	mu     sync.Mutex
	last   chan struct{} // closed once all that was written has arrived; nil while nothing has been late
}

// later reports false, and does nothing, if nothing needs to wait.
func (c *ailingConn) later(deliver func()) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	transit := c.of.Ailing.Load().transit()
	if transit == 0 && c.last == nil {
		return false
	}
	before, arrived := c.last, make(chan struct{})
	c.last = arrived
	time.AfterFunc(transit, func() {
		if before != nil {
			<-before
		}
		deliver()
		close(arrived)
	})
	return true
}

func (c *ailingConn) Write(p []byte) (int, error) {
	kept := bytes.Clone(p)
	if c.closed.Load() {
		return 0, net.ErrClosed
	} else if c.later(func() { _, _ = c.Conn.Write(kept) }) {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *ailingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *ailingConn) Close() error {
	if c.closed.Swap(true) || !c.later(func() { _ = c.Conn.Close() }) {
		return c.Conn.Close()
	}
	return c.SetReadDeadline(time.Now())
}
