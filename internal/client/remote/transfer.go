package remote

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A call that breaks loses all that it had carried, and each connection more on a full link makes all of them stall
// more often. So once the pool finds its path slow, calls that carry chunks take turns, and each takes only a piece.
// Both follow the rate of one connection, which falls as a crowd grows. A client with 100 KB/s to itself settles at
// about two calls of 200 KB, and one with 10 KB/s at one of 64 KiB. On a quick path nothing is limited.

const (
	// A piece is what a connection carries in pieceTime, and leastPiece at least.
	pieceTime  = 4 * time.Second
	leastPiece = 64 << 10
	// rateOfACall is how many bytes a second a connection must carry for each call that may be under way.
	rateOfACall = 32 << 10
	// A call that began before the path was found slow starts again in pieces, if it holds over oversize of them and
	// has got less than one part in earlyShare of its way. It is looked at every oversizeGap.
	oversize    = 4
	earlyShare  = 8
	oversizeGap = 500 * time.Millisecond
	// A call that breaks twice shows a link that drops connections, as some proxies do. For brittleTime, the client
	// keeps to the connection that has carried most, with as many calls as share one.
	brittleTime  = 15 * time.Second
	brittleCalls = 3
)

// IsSlow reports whether the client's bytes have lately crawled, as they do over a full link.
func (c *Cluster) IsSlow() bool {
	_, slow := c.pool.Rate()
	return slow
}

// IsSlow is that of the route's cluster.
func (r Route) IsSlow() bool { return r.cluster.IsSlow() }

// Slack returns how long a silence the client's link can explain.
func (r Route) Slack() time.Duration { return r.cluster.pool.Slack() }

// ExpectBulk keeps a method's calls off the connections that carry the small ones, such as a lease's.
func (r Route) ExpectBulk(method wire.Spec) { r.cluster.pool.ExpectBulk(method.Name) }

func (c *Cluster) isBrittle() bool {
	broke := c.transfers.brokeAgain.Load()
	return broke != nil && time.Since(*broke) < brittleTime
}

// provenFirst moves ahead the node whose connection has carried most, if that is a piece or more.
func (c *Cluster) provenFirst(nodes []*site.Node) {
	var best *site.Node
	most := int64(leastPiece)
	for _, node := range nodes {
		to := c.pool.At(node.Address, node.NodeID())
		if bytes := to.Proven(); bytes > most && !to.Down() {
			best, most = node, bytes
		}
	}
	moveFirst(nodes, func(node *site.Node) bool { return node == best })
}

// transfers is the calls that carry a client's chunks.
type transfers struct {
	brokeAgain atomic.Pointer[time.Time] // when a piece was last halved
	carried    atomic.Uint64             // how many have succeeded
	up, down   turns                     // a link that is full one way may be idle the other
}

// turns is the queue of the calls that carry chunks in one direction.
type turns struct {
	mu      sync.Mutex
	running int
	waiting []chan struct{} // oldest first; each is closed once it counts as running
}

// awaitTurn lets one more call start, which must end with endTurn.
func (c *Cluster) awaitTurn(ctx context.Context, all *turns) error {
	turn := make(chan struct{})
	all.mu.Lock()
	all.waiting = append(all.waiting, turn)
	c.giveTurns(all)
	all.mu.Unlock()
	select {
	case <-turn:
		return nil
	case <-ctx.Done():
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if at := slices.Index(all.waiting, turn); at >= 0 {
		all.waiting = slices.Delete(all.waiting, at, at+1)
	} else {
		all.running--
		c.giveTurns(all)
	}
	return context.Cause(ctx)
}

func (c *Cluster) endTurn(all *turns) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.running--
	c.giveTurns(all)
}

// giveTurns starts as many calls as the path has room for. The caller holds their mutex.
func (c *Cluster) giveTurns(all *turns) {
	most := math.MaxInt
	if rate, slow := c.pool.Rate(); slow {
		most = max(rate/rateOfACall, 1)
	}
	if c.isBrittle() {
		most = min(most, brittleCalls)
	}
	for ; len(all.waiting) > 0 && all.running < most; all.running++ {
		close(all.waiting[0])
		all.waiting = all.waiting[1:]
	}
}

// Transfer is the tries of one call that carries chunks. One goroutine uses it.
type Transfer struct {
	cluster   *Cluster
	turns     *turns
	chunkSize func(i int) int
	most      int // bytes of the next try
	breaks    int
}

// Upload begins a call that sends chunks of the given sizes.
func (r Route) Upload(chunkSize func(i int) int) *Transfer {
	return &Transfer{cluster: r.cluster, turns: &r.cluster.transfers.up, chunkSize: chunkSize, most: math.MaxInt}
}

// Download begins a call that fetches chunks of the given sizes.
func (r Route) Download(chunkSize func(i int) int) *Transfer {
	return &Transfer{cluster: r.cluster, turns: &r.cluster.transfers.down, chunkSize: chunkSize, most: math.MaxInt}
}

// errTooLarge ends a try by no fault of its node.
var errTooLarge = vault.Errorf(vault.Unknown, "%w", wire.ErrTooLarge)

// Try waits for a turn, and has call carry the first count of some chunks, which is one at least.
// One break may be a node's death, and each further one halves the piece.
func (t *Transfer) Try(ctx context.Context, chunks int, call func(ctx context.Context, count int) error) error {
	if err := t.cluster.awaitTurn(ctx, t.turns); err != nil {
		return err
	}
	defer t.cluster.endTurn(t.turns)
	count, bytes := t.piece(chunks)
	if count > 1 {
		var done func()
		ctx, done = Route{cluster: t.cluster}.UntilOversize(ctx, bytes)
		defer done()
	}
	err := call(ctx, count)
	if err == nil {
		t.cluster.transfers.carried.Add(1)
	}
	if vault.Transient(err) && errors.Is(context.Cause(ctx), wire.ErrTooLarge) {
		return errTooLarge
	}
	if wire.Broken(err) && vault.KindOf(err) == vault.Unknown {
		if t.breaks++; t.breaks > 1 && count > 1 && bytes > leastPiece {
			t.most = max(bytes/2, leastPiece)
			t.cluster.transfers.brokeAgain.Store(new(time.Now()))
		}
	}
	return err
}

func (t *Transfer) piece(chunks int) (count, bytes int) {
	most := t.most
	if rate, slow := t.cluster.pool.Rate(); slow {
		most = min(most, pieceAt(rate))
	}
	for ; count < chunks && (count == 0 || bytes+t.chunkSize(count) <= most); count++ {
		bytes += t.chunkSize(count)
	}
	return count, bytes
}

func pieceAt(rate int) int { return max(rate*int(pieceTime/time.Second), leastPiece) }

// UntilOversize returns a context that ends, for wire.ErrTooLarge, once a call of so many bytes had better start again
// in pieces.
func (r Route) UntilOversize(ctx context.Context, bytes int) (_ context.Context, done func()) {
	if bytes <= oversize*leastPiece {
		return ctx, func() {}
	}
	ctx, leave := context.WithCancelCause(ctx)
	began := time.Now()
	isOversize := func() bool {
		rate, slow := r.cluster.pool.Rate()
		carried := float64(rate) * time.Since(began).Seconds()
		return slow && bytes > oversize*pieceAt(rate) && carried < float64(bytes/earlyShare)
	}
	look := time.AfterFunc(oversizeGap, func() {
		for !isOversize() && pace.Sleep(ctx, oversizeGap) {
		}
		leave(wire.ErrTooLarge)
	})
	return ctx, func() {
		look.Stop()
		leave(nil)
	}
}
