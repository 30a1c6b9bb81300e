package cell

import (
	"context"
	"slices"
)

// abandons reports whether this node should drop its history, so that the cell can start again from its twin (R8).
func (c *Cell) abandons(answers []*Standing) bool {
	members := len(c.config.Peers.Members())
	if c.config.MayAbandon == nil || !inTheWay(answers, members) || !c.mayAbandon() {
		return false
	}
	// A poll's answers are not of one moment, so an election could make a single one look hopeless.
	answers, _ = c.poll(Farewell_STAYING)
	return inTheWay(answers, members)
}

func (c *Cell) mayAbandon() bool {
	ctx, cancel := context.WithTimeout(c.ctx, pollTimeout)
	defer cancel()
	return c.config.MayAbandon == nil || c.config.MayAbandon(ctx) == nil
}

// inTheWay reports whether the cell can never have a leader again while the node that gave
// the first answer keeps its history. It takes an answer from every member.
func inTheWay(answers []*Standing, members int) bool {
	self := answers[0]
	charter, holders := commonestCharter(answers)
	kin := kinOf(self.Charter, answers)
	switch {
	case len(answers) < members || slices.ContainsFunc(kin, func(a *Standing) bool { return a.Leader != 0 }):
		return false
	case self.Charter == nil:
		return charter == nil && self.Scarred
	case slices.ContainsFunc(answers, self.Charter.differs):
		return holders <= members/2 // otherwise the larger history wins
	}
	return lacksVotersForGood(tipOf(kin), answers)
}
