package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// DefaultPatience is how long a remote may be silent while it owes an answer.
const DefaultPatience = time.Second

// ErrNotNeeded ends a Connect that has lost a race. A node that is behind is then spared the handshake.
var ErrNotNeeded = errors.New("another node answered first")

// PoolConfig is what a Pool needs.
type PoolConfig struct {
	Network  Network // TCP if nil
	TLS      *tls.Config
	Sessions Sessions // if set, it takes the place of TLS
	Identify Identify
	Levels   Levels // a node's; nil for a client
	// Patience replaces DefaultPatience. It grows by itself for a remote that has been slow lately.
	Patience time.Duration
	// OnSuspect, if set, is told of a node that has stopped, or been silent for SuspectAfter, or longer if it is often slow.
	OnSuspect func(vault.NodeID)
	// Sparing, if set, reports whether dials that go unanswered are many or costly. A node that has never answered is then
	// probed only for as long as it is asked for. It must not call the pool.
	Sparing func() bool
	// Lateness is the process's. If nil, the pool has its own.
	Lateness *pace.Lateness
}

// Pool holds connections to nodes. It dials them when needed and closes them when idle.
type Pool struct {
	config  PoolConfig
	started time.Time
	sent    atomic.Uint64
	closed  atomic.Bool
	// bulkReplies holds the methods that have had a large reply.
	bulkReplies atomic.Pointer[[]string]
	leeway      leeway
	path        path
	rushUntil   atomic.Int64 // by its own clock
	lastSlow    atomic.Pointer[Remote]

	mu      sync.Mutex
	remotes map[remoteKey]*Remote
}

type remoteKey struct {
	address string
	node    vault.NodeID
}

// NewPool returns an empty pool.
func NewPool(config PoolConfig) *Pool {
	if config.Network == nil {
		config.Network = TCP{}
	}
	config.Lateness = cmp.Or(config.Lateness, new(pace.Lateness))
	config.Patience = cmp.Or(config.Patience, DefaultPatience)
	return &Pool{config: config, started: time.Now(), remotes: map[remoteKey]*Remote{}}
}

// At returns the way to the node at an address. A node of 0 accepts any node of the cluster.
func (p *Pool) At(address string, node vault.NodeID) *Remote {
	p.mu.Lock()
	defer p.mu.Unlock()
	key := remoteKey{address, node}
	if p.remotes[key] == nil {
		p.remotes[key] = &Remote{pool: p, remoteKey: key}
	}
	return p.remotes[key]
}

// Connect returns once the node is connected, or cannot be. If ctx ends first, the dial goes on,
// unless the cause is ErrNotNeeded and no call waits for it.
func (p *Pool) Connect(ctx context.Context, address string, node vault.NodeID) error {
	return p.connect(ctx, address, node, false)
}

// Queue is Connect that waits far longer for a node that has taken the connection. If a node's
// queue were longer than its clients' wait, it would only shake hands with those that have left.
func (p *Pool) Queue(ctx context.Context, address string, node vault.NodeID) error {
	return p.connect(ctx, address, node, true)
}

func (p *Pool) connect(ctx context.Context, address string, node vault.NodeID, queuing bool) error {
	c, err := p.At(address, node).connection(0, false)
	if err != nil {
		return err
	}
	if queuing {
		c.queuing.Store(true)
	}
	select {
	case <-c.lateLookup:
		if c.lookingUp.Load() {
			return c.unreachable(errLateLookup)
		}
	case <-c.dialled:
	case <-ctx.Done():
	}
	select {
	case <-c.dialled:
		if errors.Is(c.dialErr, errStale) && ctx.Err() == nil { // another caller dropped it
			return p.connect(ctx, address, node, queuing)
		}
		return c.dialErr
	case <-ctx.Done():
		if errors.Is(context.Cause(ctx), ErrNotNeeded) {
			c.dropDial()
		}
		return gaveUp(vault.Unavailable, address, context.Cause(ctx))
	}
}

func (p *Pool) bulkMethods() []string {
	if methods := p.bulkReplies.Load(); methods != nil {
		return *methods
	}
	return nil
}

// ExpectBulk keeps a method's calls off the connections for small ones, as its first large reply would.
// It may lose a race, and is then called again.
func (p *Pool) ExpectBulk(method string) {
	if known := p.bulkMethods(); !slices.Contains(known, method) {
		p.bulkReplies.Store(new(append(slices.Clip(known), method)))
	}
}

// Lateness returns the measure of this process's wait for a processor.
func (p *Pool) Lateness() *pace.Lateness { return p.config.Lateness }

// Sent returns how many bytes the pool has put on the network.
func (p *Pool) Sent() uint64 { return p.sent.Load() }

// Close ends every connection, and fails the calls that are running and all later ones.
func (p *Pool) Close() {
	p.closed.Store(true)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, remote := range p.remotes {
		remote.close()
	}
}

// now reads the monotonic clock as a number that fits an atomic and is never 0.
func (p *Pool) now() time.Duration { return time.Since(p.started) + 1 }
