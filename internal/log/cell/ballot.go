package cell

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// ballot lets an election end that needs the vote of a node with a slow disk. A vote is sent only once it is synced,
// and is worthless if a new term has begun meanwhile. So a candidate waits for those who have promised it their vote,
// and they promise no other until theirs has left. Neither delays an election that can do without them.
type ballot struct {
	promised map[uint64]bool // those that granted this node's last pre-vote, and have yet to vote
	waited   int             // ticks
	voted    bool            // since it last heard a leader
}

// hear takes a voter's answer.
func (b *ballot) hear(from uint64, m *Message) {
	if m.kind() == raftpb.MsgVoteResp {
		delete(b.promised, from)
	} else if !m.Reject && b.promised != nil {
		b.promised[from] = true
	}
}

// awaitsVotes counts a tick, and reports whether this node should stay a candidate in its term.
func (r *replica) awaitsVotes() bool {
	b := &r.ballot
	b.waited++
	return len(b.promised) > 0 && b.waited <= longestBallotTicks && r.raft.BasicStatus().RaftState == raft.StateCandidate
}
