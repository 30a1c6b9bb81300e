package commit

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node that is cut off from its cell may still answer its clients' pings. Each step of their backups would wait
// there for an election that it cannot see, while the rest of the cell works. So it stops, and they go elsewhere.

// cutOffPoll is how often work that has lasted a suspicious time looks whether its node is cut off.
const cutOffPoll = 100 * time.Millisecond

var errCutOff = errors.New("the node cannot reach most of its cell")

// UntilCutOff returns a context that ends, with errCutOff, once this node is cut off.
func (c *Committer) UntilCutOff(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	work := c.cutOffWatch.add(cancel)
	return ctx, func() {
		c.cutOffWatch.remove(work)
		cancel(nil)
	}
}

// cutOffWatch has the work that is under way, the oldest first. One timer watches it all.
type cutOffWatch struct {
	isCutOff func() bool

	mu    sync.Mutex
	work  list.List // of watched
	timer *time.Timer
}

type watched struct {
	since  time.Time
	cancel context.CancelCauseFunc
}

func (w *cutOffWatch) add(cancel context.CancelCauseFunc) *list.Element {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		w.timer = time.AfterFunc(wire.SuspectAfter, w.endSuspects)
	} else if w.work.Len() == 0 {
		w.timer.Reset(wire.SuspectAfter)
	}
	return w.work.PushBack(watched{time.Now(), cancel})
}

func (w *cutOffWatch) remove(work *list.Element) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.work.Remove(work); w.work.Len() == 0 {
		w.timer.Stop()
	}
}

// endSuspects ends the work that has lasted a suspicious time, if the node is cut off.
func (w *cutOffWatch) endSuspects() {
	isCutOff := w.isCutOff()
	w.mu.Lock()
	defer w.mu.Unlock()
	for oldest := w.work.Front(); oldest != nil; oldest = w.work.Front() {
		work := oldest.Value.(watched)
		if left := wire.SuspectAfter - time.Since(work.since); left > 0 || !isCutOff {
			w.timer.Reset(max(left, cutOffPoll))
			return
		}
		work.cancel(errCutOff)
		w.work.Remove(oldest)
	}
}

// WasCutOff reports whether such a context has ended for that reason.
func WasCutOff(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errCutOff) }
