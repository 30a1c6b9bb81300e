package cell

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/time/rate"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	maxAppendBytes      = 1 << 20
	maxInflightAppends  = 512
	maxInflightBytes    = 4 << 20
	maxApplyingBytes    = 8 << 20
	maxUncommittedBytes = 64 << 20
)

// replica drives Raft. It has no loop of its own: whoever has news for it takes the lock,
// steps it, and hands the resulting work to queues. Nothing under the lock blocks.
type replica struct {
	*Cell
	id      uint64
	lineage uint64
	life    *Life
	appends workQueue
	applies workQueue
	lost    pace.Bell // asks for a poll

	lock    sync.Mutex // guards all that follows
	stopped bool
	raft    *raft.RawNode
	role    raft.StateType
	lead    uint64
	term    uint64
	commit  uint64
	// leaderCommit is the highest commit index that a leader has named.
	leaderCommit uint64
	// lastIndex includes entries that are not durable yet.
	lastIndex   uint64
	appliedTerm uint64
	roster      *Roster
	rosterIndex uint64
	floor       *Position // until the log reaches it, no vote goes to a log behind it (R16)
	sure        bool      // until then it only listens: nothing that it says helps to elect, commit or read (R16)
	links       map[vault.NodeID]*link
	staged      *stagedSnapshot

	proposer
	pacer
	thrift
	watch
	steward
	deposing    deposing
	depositions *rate.Limiter
	tail        tail
}

func newReplica(c *Cell, life *Life) (*replica, error) {
	d := c.disk
	applied := d.state.Point()
	charter := charterOf(applied)
	node, err := raft.NewRawNode(&raft.Config{
		ID: d.id, Storage: d, Applied: applied.Index, Logger: raftLogger{c.config.Logger},
		ElectionTick: quorumTicks, HeartbeatTick: 1, AsyncStorageWrites: true,
		PreVote: true, CheckQuorum: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxAppendBytes, MaxInflightMsgs: maxInflightAppends, MaxInflightBytes: maxInflightBytes,
		MaxCommittedSizePerReady: maxApplyingBytes, MaxUncommittedEntriesSize: maxUncommittedBytes,
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	r := &replica{
		Cell: c, id: d.id, lineage: charter.GetLineage(), raft: node,
		life: life, floor: life.Floor, sure: slices.Contains(life.Founders, c.run),
		term: d.hard.term, commit: d.hard.commit, lastIndex: d.lastIndex(), appliedTerm: applied.Term,
		roster: charter.GetRoster(), rosterIndex: applied.Index, links: map[vault.NodeID]*link{},
		appends: newWorkQueue(), applies: newWorkQueue(), lost: pace.NewBell(),
		depositions: rate.NewLimiter(rate.Every(depositionGap), depositionsAtOnce),
		proposer:    proposer{proposals: map[uint64]*proposal{}, reads: map[uint64]*read{}},
	}
	r.tickTimer = time.AfterFunc(idleTick, func() { r.do(r.tick) })
	r.nextID.Store(rand.Uint64())
	r.liftFloor()
	return r, nil
}

// do runs f under the lock, then hands out the work that it made. It reports false,
// without running f, once the replica has stopped.
func (r *replica) do(f func()) bool {
	r.lock.Lock()
	defer r.lock.Unlock()
	if r.stopped {
		return false
	}
	defer r.stopOnPanic()
	f()
	r.dropDownLeader()
	for r.startRound(); r.raft.HasReady(); r.startRound() {
		r.dispatch(r.raft.Ready())
	}
	r.committed.Store(max(r.commit, r.leaderCommit))
	r.flushLinks()
	r.schedule()
	return true
}

// stopOnPanic keeps Raft from being stepped again after a broken invariant: the server recovers from a handler's panic.
func (r *replica) stopOnPanic() {
	if cause := recover(); cause != nil {
		r.stopped = true
		r.stop(fmt.Errorf("this node's replica of the cell's log has hit an internal error: %v", cause))
		panic(cause)
	}
}

func (r *replica) end() {
	r.lock.Lock()
	defer r.lock.Unlock()
	r.stopped = true
	r.tickTimer.Stop()
	r.leader.Store(&leadership{term: r.term})
	r.setReign(0)
}

func (r *replica) leading() bool { return r.role == raft.StateLeader }

func (r *replica) dispatch(ready raft.Ready) {
	lead, term := r.lead, r.term
	if ready.SoftState != nil {
		r.role, r.lead = ready.RaftState, ready.Lead
	}
	if !raft.IsEmptyHardState(ready.HardState) {
		r.term, r.commit = ready.GetTerm(), ready.GetCommit()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.acceptSnapshot()
	}
	if n := len(ready.Entries); n > 0 {
		r.lastIndex = ready.Entries[n-1].GetIndex()
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			r.appends.push(work{message: m})
		case raft.LocalApplyThread:
			r.applies.push(work{message: m})
		default:
			r.send(m)
		}
	}
	r.beating = false
	if lead != r.lead || term != r.term {
		r.leaderChanged()
	}
	r.finishReads(ready.ReadStates)
}

func (r *replica) leaderChanged() {
	r.leader.Store(&leadership{nodeOf(r.lead), r.term})
	r.needed.Ring()
	r.setReign(0)
	r.pacer = pacer{}
	r.steward = steward{since: time.Now(), stolenAt: map[uint64]uint32{}}
	if r.lead != 0 {
		r.config.Logger.Info("the cell has a leader", "leader", nodeOf(r.lead), "term", r.term)
		r.heardLeader()
	}
	for _, l := range r.links {
		l.silentSince, l.awaited = time.Time{}, nil
	}
	r.resend(false)
}

// receive steps what another replica sent, as far as R16 allows.
func (r *replica) receive(envelope *Envelope) {
	if envelope.Life != r.life.Term || envelope.Lineage != r.lineage {
		r.lost.Ring()
		return
	}
	from := r.linkTo(nodeOf(envelope.From))
	from.heardFrom(envelope)
	r.noteStolen(envelope)
	if envelope.Waiting {
		from.hurry()
	}
	for _, m := range envelope.Messages {
		if m.kind() == raftpb.MsgReadIndex {
			r.countRequest()
		}
		if m.To == r.id && m.wellFormed() && r.screen(envelope.From, m) {
			r.step(m.toRaft(envelope.From))
		}
	}
	for _, p := range envelope.Proposals {
		r.enqueue(p, from)
	}
	if envelope.LeaderMissed {
		r.noteLeaderMissed()
	}
}

// step ignores Raft's refusals: they are of messages from outside the roster.
func (r *replica) step(m *raftpb.Message) { _ = r.raft.Step(m) }

// screen reports whether Raft may see a message.
func (r *replica) screen(from uint64, m *Message) bool {
	switch kind := m.kind(); {
	case kind == raftpb.MsgVote || kind == raftpb.MsgPreVote:
		return r.screenCandidate(m)
	case kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp:
		r.ballot.hear(from, m)
	case r.deposing.silences(m):
		return false
	case m.Term < r.term:
	case kind == raftpb.MsgApp:
		r.leaderCommit = max(r.leaderCommit, m.Commit)
		r.heardLeader()
	case kind == raftpb.MsgHeartbeat:
		r.heardLeader()
		return r.screenHeartbeat(from, m)
	case kind == raftpb.MsgTimeoutNow:
		return r.settled()
	case kind == raftpb.MsgHeartbeatResp && m.Reject:
		r.forgetProgress(from, m.Term)
		return false
	case kind == raftpb.MsgAppResp && m.Reject && m.Term == r.term && m.Index <= r.progress()[from].Match:
		// Either it is late, or the follower has lost entries and Raft would offer it the
		// same ones again at once, for ever. A heartbeat finds out which.
		r.noteLeaderMissed()
		return false
	case kind == raftpb.MsgAppResp && !m.Reject:
		return m.Index <= r.lastIndex || m.Term > r.term
	}
	return true
}

// screenHeartbeat checks that this node still has what the leader thinks it acknowledged.
// Raft takes that on trust, and would commit whatever an old disk has at those indexes.
func (r *replica) screenHeartbeat(from uint64, m *Message) bool {
	ours := r.disk.position(m.Index)
	switch {
	case m.Index <= r.commit:
	case m.Index > r.disk.lastIndex() || m.LogTerm != 0 && m.LogTerm != ours.Term:
		r.linkTo(nodeOf(from)).post(&Message{Type: uint32(raftpb.MsgHeartbeatResp), To: from, Term: m.Term, Reject: true})
		m.Commit = 0
	case m.LogTerm == 0:
		m.Commit = 0
	}
	m.Commit = min(m.Commit, m.Index)
	return true
}

// forgetProgress moves to a new term, the only way to make Raft forget what a follower
// has acknowledged. The forced election takes one round trip.
func (r *replica) forgetProgress(follower, term uint64) {
	if status := r.raft.BasicStatus(); status.RaftState != raft.StateLeader || status.GetTerm() != term {
		return
	}
	r.config.Logger.Warn("a node came back with an older log than it had", "member", nodeOf(follower))
	r.step(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: new(follower), To: new(r.id), Term: new(term + 1)})
}

func (r *replica) liftFloor() {
	if r.floor != nil && r.disk.last().compare(r.floor) >= 0 {
		r.floor = nil
	}
}

// settled reports whether this node may stand for election.
func (r *replica) settled() bool { return r.sure && r.floor == nil }

func (r *replica) standing() *Standing {
	r.lock.Lock()
	defer r.lock.Unlock()
	s := r.disk.standing(r.term, r.commit)
	s.Life, s.Sure, s.Settled, s.Leader = r.life, r.sure, r.settled(), r.lead
	return s
}

// progress returns what a leader knows of each member.
func (r *replica) progress() map[uint64]tracker.Progress {
	all := map[uint64]tracker.Progress{}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) { all[id] = p })
	return all
}

// raftLogger drops Raft's chatter. Raft panics only on a broken invariant.
type raftLogger struct{ to *slog.Logger }

func (raftLogger) Debug(...any)            {}
func (raftLogger) Debugf(string, ...any)   {}
func (raftLogger) Info(...any)             {}
func (raftLogger) Infof(string, ...any)    {}
func (raftLogger) Warning(...any)          {}
func (raftLogger) Warningf(string, ...any) {}

func (l raftLogger) Error(v ...any)            { l.to.Error("raft", "error", fmt.Sprint(v...)) }
func (l raftLogger) Errorf(f string, v ...any) { l.Error(fmt.Sprintf(f, v...)) }
func (l raftLogger) Fatal(v ...any)            { l.Panic(v...) }
func (l raftLogger) Fatalf(f string, v ...any) { l.Panicf(f, v...) }
func (raftLogger) Panic(v ...any)              { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(f string, v ...any)   { panic(fmt.Sprintf(f, v...)) }
