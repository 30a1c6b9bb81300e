package cell

import (
	"cmp"
	"slices"
)

// A node that starts on an empty disk draws a new Raft ID, and the roster gives that the node's seat. If the disk was
// the wrong one, the right one comes back with an ID that has no seat any more. Should that befall most voters, nobody
// could lead, although every node has a log. Such a node then takes the seated ID. To the cell it is that voter on an
// old disk, which every start allows for (R16).

// seatIn returns the ID with which a node votes in the best log's rosters, if it has a log of that lineage, or else 0.
func (s *Standing) seatIn(tip *Standing) uint64 {
	if s.Charter.GetLineage() != tip.Charter.Lineage || s.Commit.GetIndex() <= genesis.Index {
		return 0
	}
	for _, id := range slices.Concat(tip.Charter.Roster.GetVoters(), tip.Pending.GetVoters()) {
		if nodeOf(id) == nodeOf(s.RaftId) {
			return id
		}
	}
	return 0
}

// lacksVoters reports whether one of the best log's rosters has no majority among the answers that count.
func lacksVoters(tip *Standing, answers []*Standing, idOf func(*Standing) uint64) bool {
	return slices.ContainsFunc([]*Roster{tip.Charter.Roster, tip.Pending}, func(roster *Roster) bool {
		return roster != nil && count(answers, func(a *Standing) bool { return roster.votes(idOf(a)) }) < roster.quorum()
	})
}

// lacksVotersForGood is lacksVoters once every node has taken back the seat that it can.
func lacksVotersForGood(tip *Standing, answers []*Standing) bool {
	return lacksVoters(tip, answers, func(a *Standing) uint64 { return cmp.Or(a.seatIn(tip), a.RaftId) })
}

// seatToTake returns the Raft ID that the node which gave the first answer should take, or 0. Its log is known to be
// old, so that waits for word from every member, any of which may have the newest, or for the operator's.
func seatToTake(answers []*Standing, members int) uint64 {
	self := answers[0]
	if self.Charter == nil || slices.ContainsFunc(answers, self.Charter.differs) {
		return 0
	}
	if len(answers) < members && !slices.ContainsFunc(answers, (*Standing).GetForced) {
		return 0
	}
	tip := tipOf(kinOf(self.Charter, answers))
	seat := self.seatIn(tip)
	if seat == self.RaftId || !lacksVoters(tip, answers, (*Standing).GetRaftId) || lacksVotersForGood(tip, answers) {
		return 0
	}
	return seat
}

// reseat takes another Raft ID, and keeps the log.
func (d *disk) reseat(id uint64) error {
	d.id, d.hard.vote = id, id
	return d.log.Append(0, d.record())
}
