package cell

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// roundGap is the least time between a busy leader's rounds. Each costs every node a
	// call and a sync, however little it holds.
	roundGap       = 5 * time.Millisecond
	maxQueuedBytes = 64 << 20
	// A leader remembers between one and two times rememberedBatches, to drop repeats.
	rememberedBatches = 1 << 13
)

// pacer turns the batches that reach a leader into rounds of entries, one round at a time.
type pacer struct {
	queue       []*Proposal
	queuedBytes int
	seen, older map[uint64]struct{}

	roundEnd      uint64 // the last round's last index
	nextRound     time.Time
	roundTimer    *time.Timer
	roundTimerSet bool
}

func (r *replica) resetPacer() { r.pacer = pacer{roundTimer: r.roundTimer} }

func (r *replica) enqueue(p *Proposal) {
	_, seen := r.seen[p.Id]
	_, older := r.older[p.Id]
	if seen || older || !r.leading() || p.Term != r.term || r.queuedBytes+len(p.Batch) > maxQueuedBytes {
		return
	}
	if r.seen == nil || len(r.seen) >= rememberedBatches {
		r.seen, r.older = map[uint64]struct{}{}, r.seen
	}
	r.seen[p.Id] = struct{}{}
	r.queue, r.queuedBytes = append(r.queue, p), r.queuedBytes+len(p.Batch)
}

// startRound proposes the queue once the last round is committed, or sooner if the queue
// is large. A lone proposer never waits for the gap.
func (r *replica) startRound() {
	if len(r.queue) == 0 || r.raft.HasReady() { // until Ready is taken, term and commit may be stale
		return
	}
	if r.queuedBytes < maxAppendBytes {
		if r.commit < r.roundEnd {
			return
		}
		if pause := time.Until(r.nextRound); pause > 0 {
			if !r.roundTimerSet {
				r.roundTimerSet = true
				r.roundTimer.Reset(pause)
			}
			return
		}
	}
	entries := make([]*raftpb.Entry, len(r.queue))
	for i, p := range r.queue {
		entries[i] = &raftpb.Entry{Data: p.Batch}
	}
	if r.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(r.id), Entries: entries}) != nil {
		return // too much is uncommitted, or the leadership is moving
	}
	if len(entries) > 1 {
		r.nextRound = time.Now().Add(roundGap)
	}
	r.queue, r.queuedBytes, r.roundEnd, r.roundTimerSet = nil, 0, r.lastIndex+uint64(len(entries)), false
}
