package site

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Trouble is something that went wrong with a node, a cell or a site, which may still answer pings.
type Trouble int

const (
	// Lagging is a read or write that failed or was late. The node is asked last.
	Lagging Trouble = iota
	// Stuck is a call that was never answered. The node is not asked for what another can give.
	Stuck
	// Failed is work that had to be taken elsewhere. Whoever has a choice makes another.
	Failed
	// Full is a cell that had no room for a pack. It gets no other while some cell may have room.
	Full
	// Narrowed is a cell that had to store a wide pack as 4+2. It is sent narrow ones, so that both sites code alike.
	Narrowed
	troubles
)

// remembered is how long each trouble counts.
var remembered = [troubles]time.Duration{
	Lagging: 2 * time.Second, Stuck: 10 * time.Second,
	Failed: 30 * time.Second, Full: 30 * time.Second, Narrowed: 30 * time.Second,
}

// Health is what a node's services, or a client's calls, have learnt of the others, so that each need not find
// it out again. It only steers calls: no answer depends on it. Its subjects are vault.NodeID, vault.CellID and vault.Site.
type Health struct {
	Hedges Hedges
	// TwinLeader is the node that the twin last named as its leader, or 0.
	TwinLeader atomic.Uint32

	inDoubt atomic.Pointer[[]uint32]

	mu   sync.RWMutex
	last map[troubleOf]time.Time
	down map[vault.NodeID]time.Time // since when
}

type troubleOf struct {
	subject any
	trouble Trouble
}

// Note records a trouble.
func (h *Health) Note(subject any, t Trouble) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.last == nil {
		h.last = map[troubleOf]time.Time{}
	}
	h.last[troubleOf{subject, t}] = time.Now()
}

// Forget withdraws a trouble.
func (h *Health) Forget(subject any, t Trouble) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.last, troubleOf{subject, t})
}

// Last returns when the subject last had the trouble, or the zero time if that no longer counts.
func (h *Health) Last(subject any, t Trouble) time.Time {
	h.mu.RLock()
	defer h.mu.RUnlock()
	if last, had := h.last[troubleOf{subject, t}]; had && time.Since(last) < remembered[t] {
		return last
	}
	return time.Time{}
}

// Has reports whether the subject had the trouble lately.
func (h *Health) Has(subject any, t Trouble) bool { return !h.Last(subject, t).IsZero() }

// DownFor reports whether a cellmate is down, and if so for how long callers have been finding it down.
func DownFor(p Peers, id vault.NodeID) (time.Duration, bool) {
	h, alive := p.Health(), p.Alive(id)
	h.mu.Lock()
	defer h.mu.Unlock()
	if alive {
		delete(h.down, id)
		return 0, false
	}
	if h.down == nil {
		h.down = map[vault.NodeID]time.Time{}
	}
	if h.down[id].IsZero() {
		h.down[id] = time.Now()
	}
	return time.Since(h.down[id]), true
}

// Condition sums up all that is known of a cellmate. The lowest is the first choice.
type Condition int

// The conditions.
const (
	Well Condition = iota
	Slow           // it has lagged lately, or is demoted
	Down
)

// ConditionOf returns a cellmate's condition.
func ConditionOf(p Peers, id vault.NodeID) Condition {
	switch {
	case !p.Alive(id):
		return Down
	case Avoids(p, id):
		return Slow
	}
	return Well
}

// Avoids reports whether a node of any cell should be asked last, since it has lagged lately or is demoted.
func Avoids(p Peers, id vault.NodeID) bool {
	return p.Health().Has(id, Lagging) || wire.Slow(p.Node(id))
}
