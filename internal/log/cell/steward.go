package cell

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// deadAfter is how long a member leaves heartbeats unanswered before the log counts without it.
	deadAfter = 1500 * time.Millisecond
	// seatKept is how long such a voter keeps its seat, unless it refuses calls or the log has no voter to spare.
	seatKept = 30 * time.Second
	// maxLagEntries is how far behind a member may be and still count as current.
	maxLagEntries = 2048
)

// steward is a leader's work on the roster, during one term.
type steward struct {
	changeIndex uint64 // of the last change that it proposed
	since       time.Time
	stolenAt    map[uint64]uint32 // by member: see Envelope.stolen
	ownDisk     diskWatch
	demoted     bool // it is handing the leadership on for that reason
}

// watchDisk hands the leadership on if this node's disk is far behind the majority's, or the node has been demoted.
// The log would go on, but a leader that cannot apply it does none of a leader's jobs.
func (r *replica) watchDisk() {
	r.demoted = r.slow(r.id) && (r.demoted || r.depositions.Allow())
	if r.ownDisk.lags(r.lastIndex, r.commit, r.disk.lastIndex()) || r.demoted {
		r.abdicate(nil)
	}
}

// HandOver passes the leadership, if this node has it, to one of some others.
func (c *Cell) HandOver(heirs []vault.NodeID) {
	if r := c.running(); r != nil && len(heirs) > 0 {
		r.do(func() {
			if r.leading() {
				r.abdicate(heirs)
			}
		})
	}
}

// abdicate passes the leadership to the voter with the longest log, among some nodes or with nil among all.
func (r *replica) abdicate(among []vault.NodeID) {
	var heir, longest uint64
	for id, p := range r.progress() {
		if among != nil && !slices.Contains(among, nodeOf(id)) {
			continue
		}
		if p.Match > longest && r.mayInherit(id, p) {
			heir, longest = id, p.Match
		}
	}
	if heir != 0 && r.raft.BasicStatus().LeadTransferee == 0 {
		r.config.Logger.Info("handing the cell's leadership on", "member", nodeOf(heir))
		r.raft.TransferLeader(heir)
	}
}

func (r *replica) mayInherit(id uint64, p tracker.Progress) bool {
	return id != r.id && !p.IsLearner && r.healthOf(id, p) == current && r.member(nodeOf(id)) != nil && !r.slow(id)
}

func (r *replica) healthOf(id uint64, p tracker.Progress) health {
	if id == r.id {
		return current
	}
	l := r.linkTo(nodeOf(id))
	switch {
	case l.raftID != 0 && l.raftID != id, !l.silentSince.IsZero() && r.lastBeat.Sub(l.silentSince) > deadAfter:
		return dead
	case !l.sure || p.State != tracker.StateReplicate || p.Match+maxLagEntries < r.commit:
		return lagging
	}
	return current
}

// isPassing reports whether a member's trouble, if it has any, may yet end by itself.
func (r *replica) isPassing(id uint64) bool {
	if id == r.id {
		return true
	}
	l := r.linkTo(nodeOf(id))
	if l.raftID != 0 && l.raftID != id || l.refused && !wire.Silent(r.config.Peers.Node(l.node)) {
		return false
	}
	return l.silentSince.IsZero() || r.lastBeat.Sub(l.silentSince) <= seatKept
}

func (r *replica) unsure(id uint64) bool { return id != r.id && !r.linkTo(nodeOf(id)).sure }

// welcome notes the Raft ID of a node that polls, which is how a new one asks for a seat.
func (r *replica) welcome(asker *Standing) {
	ours := asker.Life.GetTerm() == r.life.Term
	if !ours || asker.Farewell != Farewell_STAYING {
		r.lost.Ring() // it may be waiting for this life to end
	}
	if asker.Charter != nil && asker.Charter.Lineage != r.lineage {
		return
	}
	l := r.linkTo(nodeOf(asker.RaftId))
	l.raftID, l.sure = asker.RaftId, ours && asker.Sure
	if r.leaderMissed = true; r.leading() { // the asker may be waiting for us to miss a dead leader
		r.tend()
	}
}

// tend proposes the next change to the roster, if one is due and none is under way.
func (r *replica) tend() {
	status := r.raft.BasicStatus()
	if r.appliedTerm != status.GetTerm() || status.Lead != r.id || status.Applied < r.changeIndex || status.LeadTransferee != 0 {
		return
	}
	plan := planner{
		self: r.id, nodes: r.config.Peers.Members(),
		health: map[uint64]health{}, unsure: map[uint64]bool{}, passing: map[uint64]bool{},
		latest: map[vault.NodeID]uint64{},
	}
	for id, p := range r.progress() {
		plan.health[id], plan.unsure[id], plan.passing[id] = r.healthOf(id, p), r.unsure(id), r.isPassing(id)
	}
	for node, l := range r.links {
		plan.latest[node] = l.raftID
	}
	id, seat := plan.next(r.roster)
	switch id {
	case 0:
	case r.id:
		r.abdicate(nil)
	default:
		kinds := [...]raftpb.ConfChangeType{
			outside: raftpb.ConfChangeRemoveNode, learner: raftpb.ConfChangeAddLearnerNode, voter: raftpb.ConfChangeAddNode,
		}
		change := &raftpb.ConfChange{Type: kinds[seat].Enum(), NodeId: &id, Context: encode(r.roster.with(id, seat))}
		if r.raft.ProposeConfChange(change) == nil {
			r.changeIndex = r.lastIndex + 1
			r.config.Logger.Info("changing the cell's members", "member", nodeOf(id), "change", kinds[seat])
		}
	}
}
