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
// A busy processor makes the call lag too. So the bound has a floor: the largest padded answer that has crossed the link
// in no more than queueTarget. So few bytes cannot be what holds others up. And where calls vary by themselves, the
// target grows with that jitter.
//
// The copies of packs share the bound, and each asks for no more than its share at once. For example, on a link of
// 10 Mbit/s two packs are copied at a time, in steps of about 4 KiB. On a fast link the bound grows within a second
// to hundreds of copies, each of which asks for its whole pack.

const (
	// leastCopies keep the link busy, since one's answer crosses while the other asks.
	leastCopies = 2
	leastBound  = leastCopies * 2 << 10
	mostFloor   = 4 << 20
	// chunkShare is about one chunk, and mostShare holds a large pack.
	chunkShare, mostShare = 64 << 10, 8 << 20
	// From a chunk for each copy on, the bound first grows by more copies, up to manyCopies, and then by larger shares.
	manyCopies = 64
	// queueTarget is the delay that a refill may add to each crossing of a short link.
	queueTarget = 4 * time.Millisecond
	// jitterFactor puts the mean of jittery calls, which a few slow ones pull up, well within the target.
	jitterFactor = 8
	// A link that lets bursts through gives a false floor. That shows as a queue which no call escapes for standingQueue.
	standingQueue = 500 * time.Millisecond
	// A wait for a silent cellmate must not excuse many delays.
	mostExcused    = 25 * time.Millisecond
	quickestPeriod = 2 * time.Minute
	// A new copy must connect and ask about its pack before it loads the link.
	// So the bound does not grow again for leastSettling and so many round trips.
	leastSettling, settlingTrips = 150 * time.Millisecond, 4
	// echoGap is the pause between two timings, and shareLife how long a copy goes by the share that it last heard.
	echoGap, shareLife = 20 * time.Millisecond, 50 * time.Millisecond
	// The pause after a try at a higher floor doubles up to longestFloorPause.
	longestFloorPause = time.Minute
	// Padded answers may take firstPadding bytes, and one part in paddingPart of what has been copied.
	firstPadding, paddingPart = 6 * leastBound, 100
)

var (
	echoCall  = wire.NewMethod[Size, Page]("rebuild.echo", vault.RoleNode, wire.AnyStage)
	shareCall = wire.NewMethod[Nothing, Size]("rebuild.share", vault.RoleNode, wire.AnyStage)
)

func serveEcho(_ context.Context, _ *vault.Identity, request *Size) (*Page, error) {
	return &Page{Items: make([]byte, min(max(request.Bytes, 0), mostFloor))}, nil
}

// window is that bound.
type window struct {
	line    pace.Lock // held by the one copy that waits for changed
	changed pace.Bell

	mu                   sync.Mutex
	bound, floor         int64
	padding              int64 // what padded answers may still take
	copies               int64
	moved                time.Time     // when bound last did
	narrowed             bool          // the link has shown a queue, so the bound grows slowly
	queue                time.Duration // the mean of the latest delays
	lastQuick, floorFell time.Time     // when a call last met no queue, and when the floor was last found too high
	jitter               time.Duration
	resumed              chan struct{} // closed unless the copies are held

	// quickest has the quickest call to the twin of this period and of the last, so that a longer route is not taken for a queue.
	quickest    [2]time.Duration
	periodBegan time.Time
}

func newWindow() *window {
	return &window{
		changed: pace.NewBell(), bound: leastBound, floor: leastBound, padding: firstPadding, moved: time.Now(),
		quickest: [2]time.Duration{callTimeout, callTimeout},
	}
}

// enter waits until a copy may begin. It must then call leave.
func (w *window) enter(ctx context.Context) error {
	w.line.Lock()
	defer w.line.Unlock()
	for !w.tryEnter() {
		if !w.changed.Wait(ctx) {
			return vault.Errorf(vault.Unavailable, "waiting to copy a pack: %v", context.Cause(ctx))
		}
	}
	return nil
}

func (w *window) tryEnter() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.copies >= max(leastCopies, min(w.bound/chunkShare, manyCopies), w.bound/mostShare) {
		return false
	}
	w.copies++
	return true
}

func (w *window) leave(copied int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.copies--
	w.padding += copied / paddingPart
	w.changed.Ring()
}

// share returns what each copy may now ask for at once. It waits while the copies are held.
func (w *window) share() int64 {
	w.mu.Lock()
	resumed := w.resumed
	w.mu.Unlock()
	if resumed != nil {
		<-resumed
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return max(w.bound/max(w.copies, 1), leastBound/leastCopies)
}

// trip returns the round trip of an idle link, and the delay that the refill may add. The caller holds mu.
func (w *window) trip() (trip, target time.Duration) {
	trip = min(w.quickest[0], w.quickest[1])
	return trip, max(queueTarget, trip/4) // a long way has more jitter
}

// note takes the time of a call to the twin, and the lag of one to a cellmate. The second is how long any call waits for a processor.
func (w *window) note(toTwin, toCellmate time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.periodBegan) > quickestPeriod {
		w.quickest, w.periodBegan = [2]time.Duration{toTwin, w.quickest[0]}, time.Now()
	}
	w.quickest[0] = min(w.quickest[0], toTwin)
	trip, target := w.trip()
	delay := toTwin - trip - toCellmate
	w.queue += (delay - w.queue) / 8
	if delay <= target {
		w.lastQuick = time.Now()
	} else if time.Since(w.lastQuick) > standingQueue {
		w.floor, w.floorFell = max(w.floor*7/8, leastBound), time.Now()
	}
	target = max(target, jitterFactor*w.jitter)
	bindsCopies := w.bound < (w.copies+1)*mostShare && w.copies > 0
	switch {
	case w.queue > target:
		w.bound, w.narrowed, w.moved = max(w.bound*15/16, w.floor), true, time.Now()
	case w.queue > target/3: // the link is in full use, so more would only queue
		w.narrowed, w.moved = true, time.Now()
	case !bindsCopies || time.Since(w.moved) < leastSettling+settlingTrips*trip:
	case w.narrowed:
		w.bound, w.moved = w.bound+w.bound/8, time.Now()
	default:
		w.bound, w.moved = 2*w.bound, time.Now()
	}
	w.changed.Ring()
}

// nextFloor returns twice the floor, or 0 if that may not be tried now.
func (w *window) nextFloor() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if 2*w.floor > min(mostFloor, w.padding) || time.Since(w.floorFell) < quickestPeriod {
		return 0
	}
	return 2 * w.floor
}

// raiseFloor has cross time an answer of the next floor, and reports whether that has become the floor.
func (w *window) raiseFloor(cross func(bytes int64) (time.Duration, error)) bool {
	bytes := w.nextFloor()
	if bytes == 0 {
		return false
	}
	took, err := cross(bytes)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.padding -= bytes
	if trip, target := w.trip(); err != nil || took > trip+target {
		return false
	}
	w.floor, w.bound = bytes, max(w.bound, bytes)
	return true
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
	timed := func(to wire.Caller, bytes int64) (time.Duration, error) {
		began := time.Now()
		_, err := call(ctx, echoCall, to, &Size{Bytes: bytes})
		return time.Since(began), err
	}
	cross := func(bytes int64) (time.Duration, error) { return timed(s.twin(), bytes) }
	var cellmates []wire.Caller
	for _, node := range slices.DeleteFunc(slices.Clone(s.Peers.Members()), func(n *site.Node) bool { return n.Id == s.Peers.Self().Id }) {
		cellmates = append(cellmates, s.Peers.Node(node.NodeID()))
	}
	_, _ = cross(0) // it may have to connect
	var floorDue time.Time
	jitterDue := time.Now().Add(leastRun)
	quickestCellmate := callTimeout
	for floorPause, live := echoGap, true; live; live = pace.Sleep(ctx, echoGap) {
		toCellmate, _ := timed(wire.Failover(cellmates...), 0)
		toTwin, err := cross(0)
		if err != nil {
			continue
		}
		quickestCellmate = min(quickestCellmate, toCellmate)
		w.note(toTwin, min(toCellmate-quickestCellmate, toTwin+mostExcused))
		if time.Now().After(jitterDue) {
			jitterDue = w.measureJitter(ctx, func() (time.Duration, error) { return cross(0) })
		}
		if time.Now().After(floorDue) && w.nextFloor() > 0 {
			floorPause = min(2*floorPause, longestFloorPause)
			for w.raiseFloor(cross) {
				floorPause = echoGap
			}
			floorDue = time.Now().Add(floorPause)
		}
	}
}

func (s *Service) serveShare(context.Context, *vault.Identity, *Nothing) (*Size, error) {
	s.window.mu.Lock()
	w := s.window.current
	s.window.mu.Unlock()
	if w == nil {
		return nil, vault.Errorf(vault.NotFound, "%s paces no copies", s.Peers.Self().Name)
	}
	return &Size{Bytes: w.share()}, nil
}

// following returns the steps of a copy that another node paces, from its first share on.
func (s *Service) following(ctx context.Context, pacer vault.NodeID, share int64) func() int64 {
	heard := time.Now()
	return func() int64 {
		if time.Since(heard) > shareLife {
			if reply, err := call(ctx, shareCall, s.Peers.Node(pacer), new(Nothing)); err == nil {
				share = reply.Bytes
			}
			heard = time.Now()
		}
		return share
	}
}
