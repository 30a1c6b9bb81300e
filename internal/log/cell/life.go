package cell

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// Raft needs each voter to remember its promises, and a disk may not. So only sure runs count (R16):
//
//   - A founder is sure, since it is older than the life and has made all of the node's promises in it.
//   - Any other becomes sure once an entry that it proposed has been committed by sure voters. It then has all that
//     the node had acknowledged, and a vote that is still in flight is for a log which lacks that entry, and cannot win.
//
// A run takes part in one life only, so nothing that it knew or was doing passes into the next.

// lastChance is how long a life that seems to be over gets to show that it works.
const lastChance = time.Second

// living is a life that has a majority, as a poll shows it.
type living struct {
	*Life
	settled []*Standing // its sure runs that have reached its floor
	best    *Standing   // the furthest of them
	sure    int         // voters, without the founders that have yet to start
	term    uint64
	leader  uint64
}

// livesAmong returns the lives that can go on, the strongest first.
func livesAmong(kin, answers []*Standing) (lives []*living) {
	for _, first := range kin {
		if !first.Settled || slices.ContainsFunc(lives, func(l *living) bool { return l.Term == first.Life.GetTerm() }) {
			continue
		}
		if l := livingOf(first.Life, answers); l != nil {
			lives = append(lives, l)
		}
	}
	strength := func(l *living) int {
		if l.confirmed() {
			return len(answers) + l.sure
		}
		return l.sure
	}
	slices.SortFunc(lives, func(a, b *living) int {
		return cmp.Or(cmp.Compare(strength(b), strength(a)), cmp.Compare(b.Term, a.Term))
	})
	return lives
}

func livingOf(life *Life, answers []*Standing) *living {
	l := &living{Life: life}
	var sure, invited []*Standing
	for _, a := range answers {
		switch {
		case a.Life == nil && slices.Contains(life.GetFounders(), a.Run):
			invited = append(invited, a)
		case a.Sure && a.Life.GetTerm() == life.GetTerm():
			if sure = append(sure, a); a.Settled {
				l.settled = append(l.settled, a)
			}
			if a.Term > l.term || a.Term == l.term && a.Leader != 0 {
				l.term, l.leader = a.Term, a.Leader
			}
		}
	}
	if !slices.ContainsFunc(l.settled, (*Standing).stands) {
		return nil
	}
	l.best = furthestOf(l.settled)
	roster := l.best.Charter.Roster
	if l.sure = roster.seated(sure); l.sure+roster.seated(invited) < roster.quorum() {
		return nil
	}
	return l
}

func furthestOf(runs []*Standing) *Standing {
	return slices.MaxFunc(runs, func(a, b *Standing) int { return cmp.Or(a.Commit.compare(b.Commit), a.Last.compare(b.Last)) })
}

func (l *living) confirmed() bool {
	return slices.ContainsFunc(l.settled, func(a *Standing) bool { return a.Commit.GetTerm() >= l.Term && a.Charter.UnconfirmedAfter == nil })
}

func (l *living) lacksWorthOf(other *Standing) bool {
	return !slices.ContainsFunc(l.settled, func(a *Standing) bool { return a.has(other, other.worth()) != lacks })
}

// outdoneBy reports whether the life has acknowledged nothing, and a node has come that has more of the past.
func (l *living) outdoneBy(tip *Standing) bool {
	return !l.confirmed() && l.lacksWorthOf(tip) && tip.keeps(l.best, l.best.worth())
}

// admit says how a node comes to take part.
func (l *living) admit(self *Standing) verdict {
	v := verdict{action: proceed, enough: true, lives: l.Term, life: l.Life, term: l.term, charter: l.best.Charter, leader: l.leader}
	// What Raft would overwrite must not pass for the better log until then.
	outranks := self.Last.GetTerm() > l.term
	if slices.Contains(l.Founders, self.Run) {
		outranks = self.Last.compare(l.Floor) > 0
	} else if l.sure < l.best.Charter.Roster.quorum() {
		return verdict{why: "the cell is starting", enough: true, lives: l.Term}
	}
	witness := l.witness()
	v.witnessed, v.strays = witness != nil, self.straysFrom(witness)
	if v.strays || outranks || !slices.ContainsFunc(l.settled, func(a *Standing) bool { return a.mends(self) }) {
		v.source, v.costly = cmp.Or(witness, l.best), !l.confirmed() && l.lacksWorthOf(self)
	}
	return v
}

// catchUp returns once this node is sure, and has applied all that its life had committed.
func (r *replica) catchUp() {
	step := func() error { return r.Barrier(r.ctx) }
	if !slices.Contains(r.life.Founders, r.run) {
		step = func() error { _, err := r.logBatch(new(Batch)); return err }
	}
	for step() != nil {
		if !pace.Sleep(r.ctx, firstPollPause) {
			return
		}
	}
	r.do(func() {
		if r.sure = true; r.lead != 0 && !r.leading() {
			r.linkTo(nodeOf(r.lead)).open().LeaderMissed = true // so that it hears at once
		}
	})
	if !r.awaitWitness() {
		return
	}
	close(r.caughtUp)
	if err := r.disk.heal(); err != nil {
		r.config.Logger.Warn("cannot remove the cell's damaged state", "error", err)
	}
}

// watchLife polls when the replica asks for it, and stops the replica once its life is over.
// A poll also tells a leader of a node that it does not list, and the founders that they are invited.
func (r *replica) watchLife() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.lost:
		}
		if answers, v := r.poll(Farewell_STAYING); r.isOver(answers, v) && r.ctx.Err() == nil {
			r.config.Logger.Warn("too few nodes are sure of the cell's log, or it has another history; this node starts again")
			farewell := Farewell_LEAVING
			if v.action == endAll {
				farewell = Farewell_ENDING_ALL
			}
			r.poll(farewell)
			r.stop(ErrLifeOver)
			return
		}
		pace.Sleep(r.ctx, lastPollPause)
	}
}

// Life names the life in which this node takes part, or is 0 before it has joined one. No two lives share a name.
func (c *Cell) Life() uint64 {
	if r := c.running(); r != nil {
		return r.life.Term
	}
	return 0
}

// EndLife ends the present life at all the nodes within reach. The next one compares itself with its twin.
func (c *Cell) EndLife() {
	if r := c.running(); r != nil {
		r.poll(Farewell_ENDING_ALL)
		r.stop(ErrLifeOver)
	}
}

func (r *replica) isOver(answers []*Standing, v verdict) bool {
	switch {
	case v.lives != 0:
		return v.lives != r.life.Term || v.strays
	case v.action == endAll || v.action == forget || v.outdone || r.abandons(answers):
		return true
	case answers[0].Sure && !v.renews: // to wait loses nothing, and the others may return
		return false
	}
	return v.renews && len(answers) == len(r.config.Peers.Members()) || !r.works()
}

// works tries the life itself, since a poll sees only what this node can reach.
func (r *replica) works() bool {
	ctx, cancel := context.WithTimeout(r.ctx, lastChance)
	defer cancel()
	return r.Barrier(ctx) == nil
}
