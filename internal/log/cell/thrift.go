package cell

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A round needs only a bare majority, and only a node that waits for an entry needs to hear that it is committed.
// So a leader holds the other messages back, and sends them in one call. To Raft they are merely late. A leader that
// is not busy holds back only reads' heartbeats, so that a backup is on every disk, and known to every node, at once.
//
// For example, B proposes an entry to A, which leads seven voters. A sends it to B, C and D at once, and then tells B
// that it is committed. The others get it within longestHold, with all that has followed. If D has stalled, their
// answers commit the entry, and one of them takes D's place.

const (
	longestHold = 50 * time.Millisecond
	// maxHeldBytes are worth a call, and are far below what Raft lets be in flight.
	maxHeldBytes = 512 << 10
	// A leader is busy while it has busyRequests rounds and reads in each busySpan, from the second such span on.
	// So the burst of a lone backup reaches every disk at once.
	busyRequests = 12
	busySpan     = 250 * time.Millisecond
	// A node that proposes is favoured for favourSpan.
	favourSpan = 2 * time.Second
	// timedCalls is about how many of the last calls make a node's usual time.
	timedCalls = 8
)

// thrift is what a leader needs to hold messages back.
type thrift struct {
	spanBegan time.Time
	requests  int // since then
	earlier   int // in the span just before
	busyUntil time.Time
	holding   bool // a timer will release all that is held
}

func (t *thrift) countRequest() {
	now := time.Now()
	switch age := now.Sub(t.spanBegan); {
	case age >= 2*busySpan:
		t.spanBegan, t.earlier, t.requests = now, 0, 0
	case age >= busySpan:
		t.spanBegan, t.earlier, t.requests = now, t.requests, 0
	}
	t.requests++
	if min(t.earlier, t.requests) >= busyRequests {
		t.busyUntil = t.spanBegan.Add(2 * busySpan)
	}
}

// ExpectRush makes the log busy for two busySpans, if this node leads it. It is for a load that has few requests,
// since each serves many clients.
func (c *Cell) ExpectRush() {
	leader, _ := c.Leader()
	if r := c.running(); r != nil && leader == c.self.NodeID() {
		r.do(func() { r.busyUntil = time.Now().Add(2 * busySpan) })
	}
}

// urgency says who needs the messages in an outbox at once.
type urgency int

const (
	forNobody urgency = iota // they only move the commit index
	forRead                  // they help to confirm a read
	forCommit                // they help to commit an entry
	forAnyone
)

func (r *replica) urgencyOf(l *link, m *Message) urgency {
	switch kind := m.kind(); {
	case kind == raftpb.MsgHeartbeat && !r.beating:
		return forRead
	case kind != raftpb.MsgApp, len(l.awaited) > 0 && l.awaited[0] <= m.Commit:
		return forAnyone
	case len(m.Entries) > 0:
		return forCommit
	}
	return forNobody
}

// noteUrgency is called for each message that enters a link's outbox.
func (r *replica) noteUrgency(l *link, m *Message) {
	l.urgency = max(l.urgency, r.urgencyOf(l, m))
	if m.kind() == raftpb.MsgApp {
		l.awaited = slices.DeleteFunc(l.awaited, func(index uint64) bool { return index <= m.Commit })
	}
}

// mayHold reports whether a link's outbox can wait for the timer.
func (r *replica) mayHold(l *link, now time.Time) bool {
	switch {
	case !r.leading() || !l.sure || l.urgency == forAnyone || l.bytes >= maxHeldBytes:
		return false
	case now.After(r.busyUntil) && (l.urgency != forRead || l.hasAppends()):
		return false
	case l.urgency == forNobody:
		return true
	}
	ahead := 1 // the leader
	for _, id := range r.roster.GetVoters() {
		other := r.links[nodeOf(id)]
		if other != nil && other != l && other.prompt(now) && (!r.roster.votes(l.raftID) || other.servesBefore(l, now)) {
			ahead++
		}
	}
	return ahead >= r.roster.quorum()
}

func (l *link) hasAppends() bool {
	_, appends := l.outbox.fromLeader()
	return appends
}

// prompt reports whether the node can be counted on for the next round.
func (l *link) prompt(now time.Time) bool {
	return l.sure && !l.failed && (!l.calling || now.Sub(l.called) < longestHold)
}

// noteCall times the call that has just ended. One that has failed or is late counts whatever it carried.
func (l *link) noteCall(appends bool) {
	took := min(time.Since(l.called), maxReplyDelay)
	if l.failed {
		took = maxReplyDelay
	}
	if appends || took >= longestHold {
		l.usual += (took - l.usual) / timedCalls
	}
}

// servesBefore orders the voters for a place in the majority, the quickest first.
func (l *link) servesBefore(other *link, now time.Time) bool {
	return cmp.Or(cmp.Compare(l.cost(now), other.cost(now)), cmp.Compare(l.node, other.node)) < 0
}

// cost favours a node that proposes, since it is called anyway.
func (l *link) cost(now time.Time) time.Duration {
	if now.Sub(l.proposed) < favourSpan {
		return l.usual / 2
	}
	return l.usual + 1
}

// releaseAt sees to it that nothing is held for longer than longestHold.
func (r *replica) releaseAt(due time.Time) {
	if !r.holding {
		r.holding = true
		time.AfterFunc(time.Until(due), func() { r.do(r.release) })
	}
}

func (r *replica) release() {
	r.holding = false
	confirmed := r.readsConfirmed()
	for _, l := range r.links {
		if l.heldSince.IsZero() || time.Since(l.heldSince) < longestHold {
			continue
		}
		if confirmed && l.urgency == forRead {
			l.dropHeartbeats()
		}
		l.hurry()
	}
}

// readsConfirmed reports whether a majority has answered all that was meant for it, and so each read's heartbeat.
func (r *replica) readsConfirmed() bool {
	answered := 1 // the leader
	for _, id := range r.roster.GetVoters() {
		if l := r.links[nodeOf(id)]; l != nil && l.sure && !l.failed && !l.calling && l.urgency == forNobody {
			answered++
		}
	}
	return answered >= r.roster.quorum()
}

// dropHeartbeats is for those of reads that have been confirmed without them.
func (l *link) dropHeartbeats() {
	l.outbox.Messages = slices.DeleteFunc(l.outbox.Messages, func(m *Message) bool { return m.kind() == raftpb.MsgHeartbeat })
	if !l.failed { // it has answered all that it was sent
		l.silentSince = time.Time{}
	}
	if len(l.outbox.Messages) == 0 {
		l.empty()
	}
}

func (l *link) hurry() {
	if l.outbox != nil {
		l.urgency = forAnyone
	}
}

// askForHeld has the leader send this node what it has held back.
func (c *Cell) askForHeld() {
	if r := c.running(); r != nil {
		r.do(func() {
			if r.lead != 0 && !r.leading() {
				r.linkTo(nodeOf(r.lead)).open().Waiting = true
			}
		})
	}
}
