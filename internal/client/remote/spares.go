package remote

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Each small backup is a new process, which knows nothing of the cell's slow nodes. A starved entry node cannot even
// turn its share of a rush away: its kernel takes the connections, and the handshakes queue. So a client whose
// connection was taken at once, and then met silence, dials a stand-in before hedgeAfter.
// That costs a few handshakes at most, and no backup does its work twice.

const (
	// A spare is dialled once a node has been silent for spareAfter and spareTrips round trips.
	// Healthy nodes on busy processors often take 60 ms, and spares as early as that cost them a seventh of their pace.
	spareAfter = 180 * time.Millisecond
	spareTrips = 3
	mostSpares = vault.CellFailures
)

// spares returns how many nodes the route may dial early.
func (r Route) spares() int {
	if r.isAtEntry() {
		return mostSpares
	}
	return 0
}

// earlyHedge times the spares of one race. A nil one never calls for any.
type earlyHedge struct {
	cluster *Cluster
	spares  int
	timer   *time.Timer
	dialled time.Time // the last spare, or the first choice
}

func (c *Cluster) newEarlyHedge(spares int) *earlyHedge {
	if spares == 0 || c.reach.network == nil {
		return nil
	}
	return &earlyHedge{cluster: c, spares: spares, timer: time.NewTimer(spareAfter), dialled: time.Now()}
}

func (h *earlyHedge) due() <-chan time.Time {
	if h == nil {
		return nil
	}
	return h.timer.C
}

func (h *earlyHedge) stop() {
	if h != nil {
		h.timer.Stop()
	}
}

// calls reports whether the next of the nodes should be dialled now, and sets the timer again if a later one might.
func (h *earlyHedge) calls(due time.Time, nodes []*site.Node, dialled int) bool {
	if dialled > h.spares || dialled == len(nodes) {
		return false
	}
	last, next := nodes[dialled-1], nodes[dialled]
	if next.Site != last.Site || next.Host() == last.Host() { // it has no other processors to offer
		return false
	}
	late := h.cluster.pool.Lateness().Woke(due)
	h.timer.Reset(spareAfter)
	trip, taken := h.cluster.reach.network.trips.Load(last.Address)
	if !taken || late >= spareAfter/2 { // a process that is short of CPU may have the answer here, unread
		return false
	}
	// A near node's few round trips do not put the spare off by a whole tick.
	if time.Since(h.dialled)+spareAfter/4 < spareAfter+spareTrips*trip.(time.Duration) {
		return false
	}
	h.dialled = time.Now()
	return true
}
