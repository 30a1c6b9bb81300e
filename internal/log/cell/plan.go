package cell

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

type seat int

const (
	outside seat = iota
	learner
	voter
)

// with returns the roster with one member moved.
func (r *Roster) with(id uint64, s seat) *Roster {
	without := func(ids []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
	}
	next := &Roster{Voters: without(r.Voters), Learners: without(r.Learners)}
	switch s {
	case voter:
		next.Voters = append(next.Voters, id)
	case learner:
		next.Learners = append(next.Learners, id)
	case outside:
	}
	return next
}

type health int

const (
	dead health = iota
	lagging
	current
)

// planner picks a leader's next change to the roster. It does no I/O.
type planner struct {
	self   uint64
	nodes  []*site.Node
	health map[uint64]health
	unsure map[uint64]bool
	// passing holds the members that are silent, but not yet for long. While the log has voters to spare, they keep their seats.
	passing map[uint64]bool
	excused []uint64
	// latest holds the Raft ID that each node was last heard to use.
	latest map[vault.NodeID]uint64
}

// next returns a member and its new seat, or a zero ID. A voter is added before another
// is dropped, and no change leaves the cell without a majority that is live and sure.
func (p *planner) next(roster *Roster) (uint64, seat) {
	for _, id := range roster.all() {
		if latest := p.latest[nodeOf(id)]; latest != 0 && latest != id || p.node(id) == nil && !roster.votes(id) {
			if p.viable(roster.with(id, outside)) {
				return id, outside
			}
		}
	}
	for _, node := range p.nodes {
		seated := func(id uint64) bool { return nodeOf(id) == node.NodeID() }
		if id := p.latest[node.NodeID()]; id != 0 && !slices.ContainsFunc(roster.all(), seated) {
			return id, learner
		}
	}
	surplus := len(roster.Voters) > vault.Voters
	if !surplus && p.hasVotersToSpare(roster) {
		p.excused = slices.DeleteFunc(slices.Clone(roster.Voters), func(id uint64) bool { return !p.passing[id] })
	}
	worst, best := p.worstVoter(roster), p.bestLearner(roster)
	if !surplus && best != 0 && (len(roster.Voters) < vault.Voters || p.improves(roster, best, worst)) {
		return best, voter
	}
	if (surplus || p.node(worst) == nil) && p.viable(roster.with(worst, learner)) {
		return worst, learner
	}
	return 0, outside
}

func (p *planner) node(id uint64) *site.Node {
	if at := slices.IndexFunc(p.nodes, func(n *site.Node) bool { return n.NodeID() == nodeOf(id) }); at >= 0 {
		return p.nodes[at]
	}
	return nil
}

func (p *planner) viable(roster *Roster) bool {
	live := 0
	for _, id := range roster.Voters {
		if p.health[id] != dead && !p.unsure[id] {
			live++
		}
	}
	return live >= roster.quorum()
}

// hasVotersToSpare reports whether the log would outlast as many further failures as a cell must.
func (p *planner) hasVotersToSpare(roster *Roster) bool {
	well := 0
	for _, id := range roster.Voters {
		if p.health[id] != dead && !p.unsure[id] {
			well++
		}
	}
	return well-vault.CellFailures >= roster.quorum()
}

// unfitness ranks the reasons not to have a member vote.
func (p *planner) unfitness(id uint64) int {
	node, counts := p.node(id), !slices.Contains(p.excused, id)
	for rank, unfit := range []bool{p.health[id] == dead && counts, node == nil, node.GetLeaving()} {
		if unfit {
			return 3 - rank
		}
	}
	return 0
}

// crowd counts the other voters in a member's rack.
func (p *planner) crowd(roster *Roster, id uint64) (others int) {
	for _, other := range roster.Voters {
		if other != id && p.node(other).GetRack() == p.node(id).GetRack() {
			others++
		}
	}
	return others
}

func (p *planner) compare(roster *Roster, a, b uint64) int {
	return cmp.Or(cmp.Compare(p.unfitness(a), p.unfitness(b)), cmp.Compare(p.crowd(roster, a), p.crowd(roster, b)))
}

func (p *planner) improves(roster *Roster, in, out uint64) bool {
	return p.compare(roster.with(out, learner), in, out) < 0
}

func (p *planner) bestLearner(roster *Roster) (best uint64) {
	for _, id := range roster.Learners {
		if p.health[id] == current && p.node(id) != nil && (best == 0 || p.compare(roster, id, best) < 0) {
			best = id
		}
	}
	return best
}

// worstVoter spares the leader among equals.
func (p *planner) worstVoter(roster *Roster) uint64 {
	worst := p.self
	for _, id := range roster.Voters {
		if id != p.self && p.compare(roster, id, worst) >= 0 {
			worst = id
		}
	}
	return worst
}
