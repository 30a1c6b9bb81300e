package rebuild

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A refill shares the link between the sites with the night's backups. It should fill the link, but build no queue on it.
// So the leader bounds the bytes that its cell has asked the twin for, and times a small call to the twin all the while.
// While that call is about as quick as it has lately been, the bound grows. When it lags, the bound shrinks.
//
// Each copy of a pack takes a share of the bound, and asks for no more than that at once. For example, on a link of
// 10 Mbit/s the bound stays at its least, and one pack is copied at a time, chunk by chunk. On a fast link it grows within
// two seconds to hundreds of copies, each of which asks for its whole pack.

const (
	// leastShare is about one chunk, and mostShare holds a large pack.
	leastShare, mostShare = 64 << 10, 8 << 20
	// The bound first grows by more copies, up to manyCopies, and then by larger shares. So small packs, which
	// use little of a share, cannot leave it far too high for the large ones that follow.
	manyCopies = 64
	// leastQueueTarget is the delay that a refill may add to each crossing of the link.
	leastQueueTarget = 10 * time.Millisecond
	quickestPeriod   = 2 * time.Minute
	// A new copy must connect and ask about its pack before it loads the link, and it cannot be slowed once it runs.
	// So the bound does not grow again for leastSettling and so many round trips.
	leastSettling, settlingTrips = 150 * time.Millisecond, 4
	// echoGap is the pause between two timings.
	echoGap = 20 * time.Millisecond
)

var echoCall = wire.NewMethod[Nothing, Nothing]("rebuild.echo", vault.RoleNode, wire.AnyStage)

func serveEcho(context.Context, *vault.Identity, *Nothing) (*Nothing, error) { return &Nothing{}, nil }

// window is that bound.
type window struct {
	line    pace.Lock // held by the one copy that waits for changed
	changed pace.Bell

	mu       sync.Mutex
	bound    int64
	taken    int64
	moved    time.Time     // when bound last did
	waiting  bool          // a copy waits for a share
	narrowed bool          // the link has shown a queue, so the bound grows slowly
	queue    time.Duration // the mean of the latest delays

	// quickest has the quickest call to the twin of this period and of the last, so that a longer route is not taken for a queue.
	quickest    [2]time.Duration
	periodBegan time.Time
}

func newWindow() *window {
	return &window{changed: pace.NewBell(), bound: leastShare, moved: time.Now(), quickest: [2]time.Duration{callTimeout, callTimeout}}
}

// take waits for a share, which must be given back.
func (w *window) take(ctx context.Context) (int64, error) {
	w.line.Lock()
	defer w.line.Unlock()
	for {
		w.mu.Lock()
		share := min(max(w.bound/manyCopies, leastShare), mostShare)
		fits := w.taken+share <= w.bound
		if fits {
			w.taken += share
		}
		w.waiting = !fits
		w.mu.Unlock()
		if fits {
			return share, nil
		}
		if !w.changed.Wait(ctx) {
			return 0, vault.Errorf(vault.Unavailable, "waiting to copy a pack: %v", context.Cause(ctx))
		}
	}
}

func (w *window) give(share int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.taken -= share
	w.changed.Ring()
}

// note takes the time of a call to the twin, and of one to a cellmate. The second is how long any call waits for a processor.
func (w *window) note(toTwin, toCellmate time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.periodBegan) > quickestPeriod {
		w.quickest, w.periodBegan = [2]time.Duration{toTwin, w.quickest[0]}, time.Now()
	}
	w.quickest[0] = min(w.quickest[0], toTwin)
	trip := min(w.quickest[0], w.quickest[1])
	w.queue += (max(toTwin-trip-toCellmate, 0) - w.queue) / 8
	target := max(leastQueueTarget, trip/4) // a long way has more jitter
	switch {
	case w.queue > target:
		w.bound, w.narrowed, w.moved = max(min(w.bound, w.taken)*15/16, leastShare), true, time.Now()
	case w.queue > target/3: // the link is in full use, so another copy would only queue
		w.bound, w.narrowed, w.moved = max(min(w.bound, w.taken), leastShare), true, time.Now()
	case !w.waiting || time.Since(w.moved) < leastSettling+settlingTrips*trip:
	case w.narrowed:
		w.bound, w.moved = w.bound+w.bound/8, time.Now()
	default:
		w.bound, w.moved = 2*w.bound, time.Now()
	}
	w.changed.Ring()
}

// sharedWindow is the one window of all that a node has its cell copy.
type sharedWindow struct {
	mu       sync.Mutex
	current  *window
	users    int
	lastUsed time.Time
	stop     context.CancelFunc // the steering
}

// windowMemory is how long an unused window keeps its bound. Parked backups come in batches, with gaps between them.
const windowMemory = 10 * time.Second

// useWindow returns the window, which is steered until its last user is done.
func (s *Service) useWindow(ctx context.Context) (w *window, done func()) {
	shared := &s.window
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if shared.users == 0 {
		if time.Since(shared.lastUsed) > windowMemory {
			shared.current = newWindow()
		}
		ctx, shared.stop = context.WithCancel(context.WithoutCancel(ctx))
		go s.steerWindow(ctx, shared.current)
	}
	shared.users++
	return shared.current, func() {
		shared.mu.Lock()
		defer shared.mu.Unlock()
		shared.users, shared.lastUsed = shared.users-1, time.Now()
		if shared.users == 0 {
			shared.stop()
		}
	}
}

// steerWindow times calls for a window until ctx ends.
func (s *Service) steerWindow(ctx context.Context, w *window) {
	timed := func(to wire.Caller) (time.Duration, error) {
		began := time.Now()
		_, err := call(ctx, echoCall, to, &Nothing{})
		return time.Since(began), err
	}
	var cellmates []wire.Caller
	for _, node := range slices.DeleteFunc(slices.Clone(s.Peers.Members()), func(n *site.Node) bool { return n.Id == s.Peers.Self().Id }) {
		cellmates = append(cellmates, s.Peers.Node(node.NodeID()))
	}
	for live := true; live; live = pace.Sleep(ctx, echoGap) {
		toCellmate, _ := timed(wire.Failover(cellmates...)) // a wait in vain excuses one delay
		if toTwin, err := timed(s.twin()); err == nil {
			w.note(toTwin, toCellmate)
		}
	}
}
