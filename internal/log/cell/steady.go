package cell

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Every backup of a cell waits for its leader several times, and on a host whose processors go to other tenants each
// wake-up takes milliseconds. That is too little for a demotion. So a busy leader hands over to a far steadier voter.
// The loss does not follow the leadership, as a long queue would, so the heir has no reason to pass it on in turn.
const (
	// A leader hands over if its host loses leastStolen thousandths, and a voter's under half as much.
	leastStolen = 400
	// It has led for leastReign, since a hand-over starts the leader's jobs again.
	leastReign = time.Minute
)

func (r *replica) stolen() uint32 {
	if r.config.Stolen == nil {
		return 0
	}
	return r.config.Stolen()
}

func (r *replica) noteStolen(e *Envelope) {
	if r.leading() {
		r.stolenAt[e.From] = e.Stolen
	}
}

// watchHost runs at a leader's ticks.
func (r *replica) watchHost() {
	own := r.stolen()
	if own < leastStolen || time.Since(r.since) < leastReign || time.Now().After(r.busyUntil) {
		return
	}
	var heir uint64
	least := own / 2
	for id, p := range r.progress() {
		if stolen, known := r.stolenAt[id]; known && stolen < least && r.mayInherit(id, p) {
			heir, least = id, stolen
		}
	}
	if heir != 0 {
		r.since = time.Now() // one try in each leastReign, since the log stands still meanwhile
		r.abdicate([]vault.NodeID{nodeOf(heir)})
	}
}
