package cell

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Raft's own types are encoded by reflection, so the wire and the disk use ours.

func nodeOf(raftID uint64) vault.NodeID { return vault.NodeID(raftID >> 32) }

func (p *Position) compare(o *Position) int {
	return cmp.Or(cmp.Compare(p.GetTerm(), o.GetTerm()), cmp.Compare(p.GetIndex(), o.GetIndex()))
}

func (r *Roster) votes(id uint64) bool { return slices.Contains(r.GetVoters(), id) }
func (r *Roster) lists(id uint64) bool { return r.votes(id) || slices.Contains(r.GetLearners(), id) }
func (r *Roster) all() []uint64        { return slices.Concat(r.GetVoters(), r.GetLearners()) }
func (r *Roster) quorum() int          { return len(r.GetVoters())/2 + 1 }

func (r *Roster) snapshotAt(index, term uint64) *raftpb.Snapshot {
	members := &raftpb.ConfState{Voters: slices.Clone(r.GetVoters()), Learners: slices.Clone(r.GetLearners())}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term, ConfState: members}}
}

// rosterChange decodes an entry that changes the roster.
func rosterChange(entry *raftpb.Entry) (*raftpb.ConfChange, *Roster, error) {
	change, roster := new(raftpb.ConfChange), new(Roster)
	if err := cmp.Or(proto.Unmarshal(entry.GetData(), change), roster.UnmarshalVT(change.GetContext())); err != nil {
		return nil, nil, fmt.Errorf("decode the members in entry %d: %w", entry.GetIndex(), err)
	}
	return change, roster, nil
}

// encode cannot fail: the generated code errs only on a buffer of the wrong size.
func encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	raw, _ := m.MarshalVT()
	return raw
}

func fromRaftEntries(entries []*raftpb.Entry) []*Entry {
	out, block := make([]*Entry, len(entries)), make([]Entry, len(entries))
	for i, e := range entries {
		o := &block[i]
		o.Term, o.Index, o.Data = e.GetTerm(), e.GetIndex(), e.GetData()
		o.ChangesRoster = e.GetType() == raftpb.EntryConfChange
		out[i] = o
	}
	return out
}

func toRaftEntries(entries []*Entry) []*raftpb.Entry {
	out := make([]*raftpb.Entry, len(entries))
	for i, e := range entries {
		out[i] = &raftpb.Entry{Term: &e.Term, Index: &e.Index, Data: e.Data}
		if e.ChangesRoster {
			out[i].Type = raftpb.EntryConfChange.Enum()
		}
	}
	return out
}

func fromRaft(m *raftpb.Message) *Message {
	return &Message{
		Type: uint32(m.GetType()), To: m.GetTo(), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Entries: fromRaftEntries(m.GetEntries()), Commit: m.GetCommit(), Reject: m.GetReject(),
		RejectHint: m.GetRejectHint(), Context: m.GetContext(),
	}
}

func (m *Message) kind() raftpb.MessageType { return raftpb.MessageType(m.Type) }

func (m *Message) toRaft(from uint64) *raftpb.Message {
	return &raftpb.Message{
		Type: m.kind().Enum(), From: &from, To: &m.To, Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index,
		Entries: toRaftEntries(m.Entries), Commit: &m.Commit, Reject: &m.Reject, RejectHint: &m.RejectHint, Context: m.Context,
	}
}

// wellFormed keeps from Raft what it would panic on.
func (m *Message) wellFormed() bool {
	switch m.kind() {
	case raftpb.MsgApp:
		for i, e := range m.Entries {
			if e.Index != m.Index+1+uint64(i) || e.Term > m.Term || e.Term < m.LogTerm {
				return false
			}
		}
		return m.Term > 0
	case raftpb.MsgReadIndex:
		return len(m.Entries) == 1 && m.Term == 0
	case raftpb.MsgHeartbeatResp:
		return m.Term > 0 && (len(m.Context) == 0 || len(m.Context) == 8)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow,
		raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		return m.Term > 0
	default:
		return false
	}
}
