package cell

import (
	"context"
	"slices"
)

// abandons reports whether this node should drop its history, so that the cell can start again from its twin (R8).
func (c *Cell) abandons(answers []*Standing) bool {
	members := len(c.config.Peers.Members())
	if c.config.MayAbandon == nil || !inTheWay(answers, members) {
		return false
	}
	ctx, cancel := context.WithTimeout(c.life, pollTimeout)
	defer cancel()
	if c.config.MayAbandon(ctx) != nil {
		return false
	}
	// A poll's answers are not of one moment, so an election could make a single one look hopeless.
	answers, _ = c.poll(false)
	return inTheWay(answers, members)
}

// inTheWay reports whether the cell can never have a leader again while the node that gave
// the first answer keeps its history. It takes an answer from every member.
func inTheWay(answers []*Standing, members int) bool {
	self := answers[0]
	charter, holders := commonestCharter(answers)
	kin := slices.DeleteFunc(slices.Clone(answers), func(a *Standing) bool { return a.Charter.GetLineage() != self.Charter.GetLineage() })
	switch {
	case len(answers) < members || slices.ContainsFunc(kin, func(a *Standing) bool { return a.Leader != 0 }):
		return false
	case self.Charter == nil:
		return charter == nil && self.Scarred
	case slices.ContainsFunc(answers, self.Charter.differs):
		return holders <= members/2 // otherwise the larger history wins
	}
	best := bestOf(kin)
	for _, roster := range []*Roster{best.Charter.Roster, best.Pending} {
		lost := func(a *Standing) bool { return !roster.votes(a.RaftId) }
		if roster != nil && len(slices.DeleteFunc(slices.Clone(answers), lost)) < roster.quorum() {
			return true
		}
	}
	// Only a node that does not vote has what was committed. Without it the voters go on from an
	// old state, and then find that the cell is behind its twin.
	return !slices.ContainsFunc(kin, func(a *Standing) bool {
		return best.Charter.Roster.votes(a.RaftId) && a.Charter.Roster.votes(a.RaftId) && a.Last.compare(self.Commit) >= 0
	})
}
