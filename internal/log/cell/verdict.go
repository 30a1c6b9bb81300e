package cell

import (
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A term's high bits are its era, which only ForceFromSurvivors raises. A history from an
// earlier era may hold commands that the cell has given up.
const eraShift = 32

func eraOf(term uint64) uint64 { return term >> eraShift }

type action int

const (
	wait    action = iota
	found          // no member has a history
	forget         // this node's history is not the cell's
	proceed        // take part, within the limits given
)

// verdict is what a poll allows a node to do (R16).
type verdict struct {
	action  action
	why     string    // with wait
	charter *Charter  // the rest goes with proceed
	term    uint64    // vote only in later terms
	floor   *Position // and for no log behind this
	leader  uint64
}

// judge weighs a poll's answers, of which the first is the node's own. It does no I/O.
func judge(answers []*Standing, members int, force bool) verdict {
	self := answers[0]
	charter, holders := commonestCharter(answers)
	switch {
	case charter == nil && slices.ContainsFunc(answers, (*Standing).GetScarred):
		return verdict{why: "the cell had a history, and no node that answers still has it"}
	case charter == nil && len(answers) < members:
		return verdict{why: fmt.Sprintf("a new cell needs word from all of its %d nodes, and has it from %d", members, len(answers))}
	case charter == nil:
		return verdict{action: found}
	case holders <= members/2 && slices.ContainsFunc(answers, charter.differs):
		return verdict{why: "the cell's nodes hold different histories"}
	case charter.differs(self):
		return verdict{action: forget}
	}

	kin := slices.DeleteFunc(slices.Clone(answers), func(a *Standing) bool { return a.Charter.GetLineage() != charter.Lineage })
	best := bestOf(kin)
	if eraOf(best.Last.GetTerm()) > eraOf(self.Term) && self.Last.compare(genesis) > 0 {
		if slices.ContainsFunc(kin, func(a *Standing) bool { return eraOf(a.Commit.GetTerm()) > eraOf(self.Term) }) {
			return verdict{action: forget}
		}
		return verdict{why: "the cell is being started from its survivors"}
	}
	v := limits(kin, best)
	why := shortfall(answers, best.Charter.Roster)
	if why == "" && best.Pending != nil {
		why = shortfall(answers, best.Pending)
	}
	switch {
	case why != "" && force && best.Charter.Roster.votes(self.RaftId):
		return forced(kin, best, why)
	case why != "":
		return verdict{why: why}
	case eraOf(v.term) > eraOf(self.Term) && self.Last.compare(genesis) > 0:
		return verdict{why: "the cell is being started from its survivors"}
	case v.leader != 0 && !slices.ContainsFunc(answers, func(a *Standing) bool { return nodeOf(a.RaftId) == nodeOf(v.leader) }):
		// The leader may still be counting on what this node acknowledged and then lost.
		return verdict{why: fmt.Sprintf("the cell's leader, node %d, does not answer", nodeOf(v.leader))}
	}
	return v
}

// differs reports whether an answer is of another history.
func (c *Charter) differs(a *Standing) bool {
	return a.Charter != nil && a.Charter.Lineage != c.Lineage
}

func bestOf(kin []*Standing) *Standing {
	return slices.MaxFunc(kin, func(a, b *Standing) int {
		if order := a.Last.compare(b.Last); order != 0 {
			return order
		}
		return a.Commit.compare(b.Commit)
	})
}

// commonestCharter prefers the earliest answer's among equals.
func commonestCharter(answers []*Standing) (charter *Charter, most int) {
	for _, a := range answers {
		holders := 0
		for _, b := range answers {
			if a.Charter != nil && a.Charter.Lineage == b.Charter.GetLineage() {
				holders++
			}
		}
		if holders > most {
			charter, most = a.Charter, holders
		}
	}
	return charter, most
}

// limits finds the highest term and the best log. A log that cannot stand for election
// counts only as far as it is known to be committed, or no candidate might ever match it.
func limits(kin []*Standing, best *Standing) verdict {
	v := verdict{action: proceed, charter: best.Charter}
	for _, a := range kin {
		v.term = max(v.term, a.Term)
	}
	for _, a := range kin {
		reach := a.Commit
		if best.Charter.Roster.votes(a.RaftId) && a.Charter.Roster.votes(a.RaftId) {
			reach = a.Last
			if a.Term == v.term && a.Leader != 0 {
				v.leader = a.Leader
			}
		}
		if reach.compare(v.floor) > 0 {
			v.floor = reach
		}
	}
	return v
}

// shortfall says why the answers might miss something that a majority of the roster
// once promised. They cannot if they meet every majority in a settled voter, or else in
// two voters, since one disk may have lost writes.
func shortfall(answers []*Standing, roster *Roster) string {
	byNode := map[vault.NodeID]*Standing{}
	for _, a := range answers {
		byNode[nodeOf(a.RaftId)] = a
	}
	var answered, intact, settled int
	for _, id := range roster.GetVoters() {
		a := byNode[nodeOf(id)]
		if a == nil {
			continue
		}
		answered++
		if a.RaftId == id {
			intact++
			if a.Settled {
				settled++
			}
		}
	}
	voters := len(roster.GetVoters())
	meetsAll := voters - roster.quorum() + 1
	need := min(meetsAll+1, voters)
	switch {
	case settled >= meetsAll:
		return ""
	case answered < need:
		return fmt.Sprintf("%d of the cell's %d voters answer, and it takes %d to rule out an old disk", answered, voters, need)
	case intact < roster.quorum():
		return fmt.Sprintf("only %d of the cell's %d voters still have their log", intact, voters)
	}
	return ""
}

// forced starts a new era from the best log among a majority of the voters.
func forced(kin []*Standing, best *Standing, why string) verdict {
	roster := best.Charter.Roster
	survivors := slices.DeleteFunc(slices.Clone(kin), func(a *Standing) bool { return !roster.votes(a.RaftId) })
	if len(survivors) < roster.quorum() {
		return verdict{why: why + fmt.Sprintf("; even a forced start takes %d", roster.quorum())}
	}
	v := limits(survivors, best)
	v.term = max(v.term, (eraOf(v.floor.GetTerm())+1)<<eraShift)
	return v
}
