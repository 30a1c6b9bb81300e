package cell

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A wide cluster's rounds are small, so their cost is in calls and syncs. Its leader therefore sends a
// round to just enough voters for a majority. They take turns, and each sync then holds two rounds.
// A commit needs the same majority as ever.

// The other voters get a round too once it has stayed uncommitted for spareAfter and spareFactor
// times as long as rounds take. Overload alone must not bring that about, since it adds to the load.
const (
	spareAfter  = 150 * time.Millisecond
	spareFactor = 2
	// roundMemory is about how many rounds make the usual time, and longestRound bounds what one adds.
	roundMemory  = 8
	longestRound = 300 * time.Millisecond
)

// thrifty reports whether appends may be kept back from some voters. The first entry of a term
// and a change of the roster are no round's, and go to all.
func (r *replica) thrifty() bool {
	return r.leading() && r.lastIndex <= r.roundEnd && r.config.Peers.Map().Wide() &&
		(r.commit >= r.lastIndex || time.Since(r.roundBegan) < max(spareAfter, spareFactor*r.usualRound))
}

// timeRound notes how long the last round took, once it is committed.
func (r *replica) timeRound() {
	if !r.roundBegan.IsZero() && r.commit >= r.roundEnd {
		r.usualRound += (min(time.Since(r.roundBegan), longestRound) - r.usualRound) / roundMemory
		r.roundBegan = time.Time{}
	}
}

// takeHeartbeat returns a heartbeat that can overtake the append which is kept back before it, or nil.
// Together they would cost a sync, and the heartbeat's answer would wait for that.
func (r *replica) takeHeartbeat(l *link) *Envelope {
	out := l.outbox
	if r.lazyDue || len(out.Messages) != 2 || out.Messages[1].kind() != raftpb.MsgHeartbeat || !r.config.Peers.Map().Wide() {
		return nil
	}
	beat := out.Messages[1]
	if out.Messages = out.Messages[:1]; !r.canWait(l) || out.lastEntry() == 0 {
		out.Messages = append(out.Messages, beat)
		return nil
	}
	l.bytes -= beat.SizeVT()
	r.setLazyTimer()
	return &Envelope{Lineage: r.lineage, From: r.id, Messages: []*Message{beat}}
}

// callMajority sends what was kept back to as many more voters as the last round needs.
func (r *replica) callMajority() {
	if r.timeRound(); r.commit >= r.lastIndex || !r.thrifty() {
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
		r.startCall(l, nil)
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
