package site

import (
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Trouble is something that went wrong with a node which still answers pings.
type Trouble int

const (
	// Lagging is a read or write that failed or was late. The node is asked last.
	Lagging Trouble = iota
	// Stuck is a call that was never answered. The node is not asked for what another can give.
	Stuck
	troubles
)

// remembered is how long each trouble counts against a node.
var remembered = [troubles]time.Duration{Lagging: 2 * time.Second, Stuck: 10 * time.Second}

// Health is what one node's services have learnt of the other nodes, so that each
// need not find it out again. It only steers calls: no answer depends on it.
type Health struct {
	mu    sync.RWMutex
	until map[troubleAt]time.Time
	down  map[vault.NodeID]time.Time // since when
}

type troubleAt struct {
	node    vault.NodeID
	trouble Trouble
}

// Note records a trouble.
func (h *Health) Note(id vault.NodeID, t Trouble) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.until == nil {
		h.until = map[troubleAt]time.Time{}
	}
	h.until[troubleAt{id, t}] = time.Now().Add(remembered[t])
}

// Has reports whether a node had the trouble lately.
func (h *Health) Has(id vault.NodeID, t Trouble) bool {
	h.mu.RLock()
	defer h.mu.RUnlock()
	until, had := h.until[troubleAt{id, t}]
	return had && time.Now().Before(until)
}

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

// Sluggish reports whether a node should be the last choice among the live ones.
func Sluggish(p Peers, id vault.NodeID) bool {
	return p.Health().Has(id, Lagging) || wire.Slow(p.Node(id))
}
