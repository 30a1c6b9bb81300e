package crossing

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// While packs wait, a piece has usualPiece, or more if the window would hold over mostPieces. Each piece is a TCP
	// flow, and too many of those for a router's buffer lose whole flights and fall silent.
	usualPiece, mostPieces = 64 << 10, 256
	// A piece that crosses at passRate earns its node a pass, unless the link has been full within fullMemory.
	passRate   = 8 << 20
	fullMemory = 10 * time.Second
	// If nothing has crossed for stalledAfter, all who wait are told. They would else learn of a cut link one by one.
	stalledAfter = 3 * time.Second
	// lookGap is how often lost pieces and stalls are looked for, while packs wait.
	lookGap = 250 * time.Millisecond
	// A round counts for one part in rateSmoothing of the rate that is reported.
	rateSmoothing = 8
)

// linkLimits give 10 Mbit/s a window of about 300 KB, in which four packs cross at a time.
var linkLimits = pace.WindowLimits{
	Least: 16 << 10, First: 128 << 10, Rested: 1 << 20, Most: 1 << 30, Queue: 100 * time.Millisecond,
}

var turnMethod = wire.NewMethod[TurnRequest, Turn]("crossing.turn", vault.RoleNode, wire.AnyStage)

// warden hands out a site's turns on the link. Every node has one, but only one of a site is asked. It keeps nothing
// that matters, so another takes over by being asked.
type warden struct {
	mu      sync.Mutex
	window  *pace.Window
	turns   map[vault.PackID]turn
	waiting []*waiter // the oldest pack first
	looking bool      // a timer will call look

	advanced          time.Time // when a piece last crossed, or the link was last idle
	fullSince, fullAt time.Time
	bytesPerSecond    float64 // while it is full
}

// turn is a piece on the link.
type turn struct {
	bytes int64
	began time.Time
}

type waiter struct {
	pack  vault.PackID
	since time.Time
	left  int64
	given chan int64
}

func newWarden() *warden {
	return &warden{window: pace.NewWindow(linkLimits), turns: map[vault.PackID]turn{}}
}

func (w *warden) serveTurn(ctx context.Context, _ *vault.Identity, request *TurnRequest) (*Turn, error) {
	id, err := vault.ID16[vault.PackID](request.Pack)
	if err != nil {
		return nil, err
	}
	since := time.Now().Add(-time.Duration(request.Age))
	next := &waiter{pack: id, since: since, left: request.Left, given: make(chan int64, 1)}
	if pass := w.exchange(next, request.Sent, time.Duration(request.Took)); pass || next.left <= 0 {
		return &Turn{Pass: pass}, nil
	}
	select {
	case bytes := <-next.given:
		return &Turn{Bytes: bytes}, nil
	case <-ctx.Done():
		w.withdraw(next)
		return nil, vault.Errorf(vault.Unavailable, "waiting for the link between the sites: %v", context.Cause(ctx))
	}
}

// exchange ends a pack's turn and queues it again in one step, so that an old pack keeps the link until it has crossed.
func (w *warden) exchange(next *waiter, sent int64, took time.Duration) (pass bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.turns) == 0 && len(w.waiting) == 0 {
		w.advanced = time.Now()
	}
	w.end(next.pack)
	if sent > 0 {
		w.crossed(sent, took)
		pass = float64(sent) >= passRate*took.Seconds() && time.Since(w.fullAt) > fullMemory
	}
	if !pass && next.left > 0 {
		at, _ := slices.BinarySearchFunc(w.waiting, next, func(a, b *waiter) int { return a.since.Compare(b.since) })
		w.waiting = slices.Insert(w.waiting, at, next)
	}
	w.admit()
	return pass
}

func (w *warden) withdraw(gone *waiter) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.waiting = slices.DeleteFunc(w.waiting, func(other *waiter) bool { return other == gone })
	w.end(gone.pack)
	w.admit()
}

// end takes a pack's piece off the link, if it has one. The caller holds mu, as for all that follows.
func (w *warden) end(pack vault.PackID) {
	if t, has := w.turns[pack]; has {
		w.window.End(t.bytes)
		delete(w.turns, pack)
	}
}

func (w *warden) crossed(bytes int64, took time.Duration) {
	w.advanced = time.Now()
	found, judged := w.window.Done(bytes, took)
	if !judged || !found.Full {
		return
	}
	if time.Since(w.fullAt) > fullMemory {
		w.fullSince, w.bytesPerSecond = time.Now(), found.PerSecond
	}
	w.fullAt = time.Now()
	w.bytesPerSecond += (found.PerSecond - w.bytesPerSecond) / rateSmoothing
}

func (w *warden) admit() {
	for len(w.waiting) > 0 {
		next := w.waiting[0]
		bytes := min(next.left, w.piece())
		fits := bytes <= w.window.Room()
		if !fits || bytes < next.left {
			w.window.Limited()
		}
		if !fits {
			break
		}
		w.end(next.pack) // a call that was repeated may have two places
		w.window.Begin(bytes)
		w.waiting, w.turns[next.pack] = w.waiting[1:], turn{bytes, time.Now()}
		next.given <- bytes
	}
	if len(w.waiting) > 0 && !w.looking {
		w.looking = true
		time.AfterFunc(lookGap, w.look)
	}
}

// piece returns the most that a pack may send at a time.
func (w *warden) piece() int64 {
	size, packs := w.window.Size(), int64(len(w.waiting)+len(w.turns))
	return max(size/packs, min(size/2, usualPiece), size/mostPieces)
}

// look gives the turns of lost pieces to others.
func (w *warden) look() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.looking = false
	for pack, t := range w.turns {
		if time.Since(t.began) > w.window.LostAfter() {
			w.end(pack)
		}
	}
	if time.Since(w.advanced) > max(stalledAfter, w.window.LostAfter()) {
		for _, one := range w.waiting {
			one.given <- 0
		}
		w.waiting, w.advanced = nil, time.Now()
	}
	w.admit()
}

// Load describes a link that is the limit.
type Load struct {
	BytesPerSecond, WaitingBytes int64
}

// load reports whether the link has been full for a while, and still is.
func (w *warden) load() (load Load, full bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, one := range w.waiting {
		load.WaitingBytes += one.left
	}
	load.BytesPerSecond = int64(w.bytesPerSecond)
	return load, time.Since(w.fullAt) < fullMemory && w.fullAt.Sub(w.fullSince) > fullMemory
}
