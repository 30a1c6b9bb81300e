package cell

import (
	"cmp"
	"slices"
	"time"
)

// A wide cluster's rounds are small, so their cost is in calls and syncs. Its leader therefore sends a
// round to just enough voters for a majority. They take turns, and each sync then holds two rounds.
// A commit needs the same majority as ever.

// spareAfter is how long a round may stay uncommitted before the other voters get it too.
const spareAfter = 150 * time.Millisecond

// thrifty reports whether appends may be kept back from some voters. The first entry of a term
// and a change of the roster are no round's, and go to all.
func (r *replica) thrifty() bool {
	return r.leading() && r.lastIndex <= r.roundEnd && r.config.Peers.Map().Wide() &&
		(r.commit >= r.lastIndex || time.Since(r.roundBegan) < spareAfter)
}

// callMajority sends what was kept back to as many more voters as the last round needs.
func (r *replica) callMajority() {
	if r.commit >= r.lastIndex || !r.thrifty() {
		return
	}
	short := r.roster.quorum() - 1
	var idle []*link
	for _, id := range r.roster.GetVoters() {
		switch l := r.links[nodeOf(id)]; {
		case id == r.id || l == nil:
		case l.failed || r.slow(id): // it hears in due course, and is not counted on
		case l.carried >= r.lastIndex:
			short--
		case l.outbox != nil && !l.calling && l.held == nil && l.outbox.lastEntry() >= r.lastIndex:
			idle = append(idle, l)
		}
	}
	slices.SortStableFunc(idle, func(a, b *link) int { return cmp.Compare(a.carried, b.carried) })
	for _, l := range idle[:min(max(short, 0), len(idle))] {
		r.startCall(l)
	}
}

// lastEntry returns the highest index of the entries in the envelope, or zero.
func (e *Envelope) lastEntry() (index uint64) {
	for _, m := range e.Messages {
		if n := len(m.Entries); n > 0 {
			index = max(index, m.Entries[n-1].Index)
		}
	}
	return index
}
