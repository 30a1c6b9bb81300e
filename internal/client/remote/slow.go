package remote

import (
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A link explains the silence of all of a route's nodes for silentSlacks times as long as that of one connection,
// and for leastSilence in any case.
const (
	silentSlacks = 4
	leastSilence = 15 * time.Second
)

// slowWait applies RetryPolicy.WhileSlow to one call.
type slowWait struct {
	began   time.Time
	lastTry time.Time     // when it ended
	carried uint64        // the client's count of transfers at the last look
	wasted  time.Duration // on tries that the link has broken since that count changed
}

func newSlowWait() slowWait {
	now := time.Now()
	return slowWait{began: now, lastTry: now}
}

// mayBeTheLink reports whether a full or brittle link explains a failure at a node, or at connecting if node is nil.
func (w *slowWait) mayBeTheLink(r Route, node *site.Node, err error) bool {
	c := r.cluster
	if !wire.Broken(err) && !errors.Is(err, errTooLarge) || !c.IsSlow() && !c.isBrittle() {
		return false
	}
	silence := max(silentSlacks*r.Slack(), leastSilence)
	if time.Since(w.began) >= silence && !c.heardWithin(r.candidates(c.Map()), silence) {
		return false
	}
	if node != nil && c.pool.At(node.Address, node.NodeID()).Down() {
		c.noteFailure(node)
	}
	return true
}

// isInVain follows a try that the link has broken, and reports whether to give up. Only chunks count as progress,
// since a lease's renewals cross a link that no chunk can. One long try proves little, so its time is capped.
func (w *slowWait) isInVain(r Route) bool {
	w.wasted += min(time.Since(w.lastTry), OverloadPatience)
	if carried := r.cluster.transfers.carried.Load(); carried != w.carried {
		w.carried, w.wasted = carried, 0
	}
	return w.wasted >= MostPatience
}
