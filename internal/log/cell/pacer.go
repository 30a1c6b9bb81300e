package cell

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	maxQueuedBytes = 64 << 20
	// A leader remembers between one and two times rememberedBatches, to drop repeats.
	rememberedBatches = 1 << 13
)

// pacer turns the batches that reach a leader into rounds of entries, one round at a time.
type pacer struct {
	queue       []queued
	queuedBytes int
	seen, older map[uint64]struct{}

	roundEnd uint64 // the last round's last index
}

// queued is a batch, and the way to its proposer, which is nil for the leader's own.
type queued struct {
	batch []byte
	from  *link
}

func (r *replica) enqueue(p *Proposal, from *link) {
	_, seen := r.seen[p.Id]
	_, older := r.older[p.Id]
	if seen || older || !r.leading() || p.Term != r.term || r.queuedBytes+len(p.Batch) > maxQueuedBytes {
		return
	}
	if r.seen == nil || len(r.seen) >= rememberedBatches {
		r.seen, r.older = map[uint64]struct{}{}, r.seen
	}
	r.seen[p.Id] = struct{}{}
	r.queue, r.queuedBytes = append(r.queue, queued{p.Batch, from}), r.queuedBytes+len(p.Batch)
}

// startRound proposes the queue once the last round is committed, or sooner if the queue
// is large.
func (r *replica) startRound() {
	if len(r.queue) == 0 || r.raft.HasReady() { // until Ready is taken, term and commit may be stale
		return
	}
	if r.queuedBytes < maxAppendBytes && r.commit < r.roundEnd {
		return
	}
	entries := make([]*raftpb.Entry, len(r.queue))
	for i, p := range r.queue {
		entries[i] = &raftpb.Entry{Data: p.batch}
	}
	if r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.id), Entries: entries}) != nil {
		return // too much is uncommitted, or the leadership is moving
	}
	r.countRequest()
	for i, p := range r.queue {
		if p.from != nil {
			p.from.awaited, p.from.proposed = append(p.from.awaited, r.lastIndex+1+uint64(i)), time.Now()
		}
	}
	r.queue, r.queuedBytes, r.roundEnd = nil, 0, r.lastIndex+uint64(len(entries))
}
