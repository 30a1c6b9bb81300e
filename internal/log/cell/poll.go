package cell

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	pollTimeout = 3 * time.Second
	// pollGrace is how long a poll waits for more answers than it needs.
	pollGrace      = 100 * time.Millisecond
	firstPollPause = 20 * time.Millisecond
	lastPollPause  = time.Second
	// forceDelay gives the missing voters a chance before the operator's word is used.
	forceDelay = 2 * time.Second
	// restartPatience is how long a new life waits for a node that has said its farewell.
	restartPatience = 15 * time.Second
)

// poller is what a node last said in a poll of its own.
type poller struct {
	*Standing
	at time.Time
}

// join polls until R16 lets the replica start, and runs it.
func (c *Cell) join() error {
	logged := ""
	for pause := firstPollPause; c.ctx.Err() == nil; pause = min(2*pause, lastPollPause) {
		began := time.Now()
		answers, v := c.poll(Farewell_STAYING)
		if c.config.OnFormerSeat != nil && slices.ContainsFunc(answers, c.showsFormerSeat) {
			c.config.OnFormerSeat()
		}
		if v.action == begin && c.heardOthers(answers, began) {
			v = verdict{why: "more of the cell's nodes are starting"}
		} else if c.abandons(answers) {
			v = verdict{action: forget, why: "the cell is starting again from its twin"}
		} else if v.costly && !c.config.ForceFromSurvivors && !c.mayAbandon() {
			v = verdict{why: "it has changes that the cell has lost, and keeps them until the cell has caught up with its twin"}
		}
		var err error
		if v.source != nil {
			v.why, err = c.borrow(v.source)
		}
		switch {
		case err != nil:
		case v.action == begin:
			v.life.Term = c.config.leap(v.term)
			v.term = v.life.Term
			c.config.Logger.Info("beginning a life of the cell", "life", v.term, "founders", len(v.life.Founders), "forced", answers[0].Forced)
			return c.start(v)
		case v.action == proceed && v.why == "":
			return c.start(v)
		case v.action == forget:
			c.config.Logger.Warn("dropping a history that the cell has left behind; this node will copy the cell's")
			if err = c.disk.forget(); v.why != "" && err == nil {
				err = c.disk.heal()
			}
		case v.action == reseat:
			c.config.Logger.Warn("this node's seat went to another of its disks; taking it back")
			err = c.disk.reseat(v.seat)
		case v.action == found:
			v.why, err = c.found(answers)
		}
		if err != nil {
			return err
		}
		c.mu.Lock()
		if v.why != "" && v.why != logged && time.Since(c.opened) > lastPollPause {
			c.config.Logger.Warn("waiting to join the cell", "reason", v.why)
			logged = v.why
		}
		c.standing, c.waiting = c.disk.standing(c.disk.hard.term, c.disk.hard.commit), cmp.Or(v.why, c.waiting)
		c.mu.Unlock()
		if v.why != "" {
			c.awaitNews(pause)
		}
	}
	return nil
}

// showsFormerSeat reports whether an answer's roster lists this node under the Raft ID of another log.
func (c *Cell) showsFormerSeat(answer *Standing) bool {
	return slices.ContainsFunc(answer.Charter.GetRoster().all(), func(id uint64) bool {
		return nodeOf(id) == c.self.NodeID() && id != c.disk.id
	})
}

// heardOthers reports whether a node that the answers lack has polled this one since.
func (c *Cell) heardOthers(answers []*Standing, since time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.heard {
		if p.at.After(since) && !slices.ContainsFunc(answers, func(a *Standing) bool { return a.Run == p.Run }) {
			return true
		}
	}
	return false
}

func (c *Cell) awaitNews(longest time.Duration) {
	pace.Sleep(c.ctx, firstPollPause/2)
	c.news.WaitFor(c.ctx, longest)
}

// found makes the cell's first state, or says why not. Only the lowest node does.
func (c *Cell) found(answers []*Standing) (why string, err error) {
	slices.SortFunc(answers, func(a, b *Standing) int { return cmp.Compare(a.RaftId, b.RaftId) })
	if founder := answers[0].RaftId; founder != c.disk.id {
		return fmt.Sprintf("node %d has yet to found the cell", nodeOf(founder)), nil
	}
	plan := planner{self: c.disk.id, nodes: c.config.Peers.Members(), health: map[uint64]health{}}
	roster := new(Roster)
	for _, a := range answers {
		roster.Learners = append(roster.Learners, a.RaftId)
		plan.health[a.RaftId] = current
	}
	// The first voter stands first for leader, which suits the cell's first member.
	first := slices.IndexFunc(answers, func(a *Standing) bool { return nodeOf(a.RaftId) == plan.nodes[0].NodeID() })
	roster = roster.with(answers[max(first, 0)].RaftId, voter)
	for id := plan.bestLearner(roster); id != 0 && len(roster.Voters) < vault.Voters; id = plan.bestLearner(roster) {
		roster = roster.with(id, voter)
	}
	c.config.Logger.Info("founding the cell", "nodes", len(answers), "voters", len(roster.Voters))
	return "", c.disk.begin(&Charter{Lineage: rand.Uint64() | 1, Founders: roster})
}

// start takes the life's term, gives up the vote in it, and runs Raft.
func (c *Cell) start(v verdict) error {
	d := c.disk
	if d.state.Point().Index == 0 {
		if err := d.begin(v.charter); err != nil {
			return err
		}
	}
	d.hard.term, d.hard.vote = max(v.term, d.last().Term), d.id
	if err := d.log.Append(0, d.record()); err != nil {
		return err
	}
	r, err := newReplica(c, v.life)
	if err != nil {
		return err
	}
	c.replica = r
	close(c.started)
	c.tasks.Go(r.appendLoop)
	c.tasks.Go(r.applyLoop)
	c.tasks.Go(r.catchUp)
	c.tasks.Go(r.watchLife)
	if v.action == begin {
		r.lost.Ring()
	}
	r.begin(v.leader)
	<-c.ctx.Done()
	r.end()
	return nil
}

// poll asks every member for its standing.
func (c *Cell) poll(farewell Farewell) ([]*Standing, verdict) {
	ctx, cancel := context.WithTimeout(c.ctx, pollTimeout)
	defer cancel()
	self, members := c.ownStanding(), c.config.Peers.Members()
	self.Farewell = farewell
	others := slices.DeleteFunc(slices.Clone(members), func(n *site.Node) bool { return n.Id == c.self.Id })
	replies := make(chan *Standing, len(others))
	for _, node := range others {
		go func() {
			answer, err := pollMethod.Call(ctx, c.config.Peers.Node(node.NodeID()), self)
			if err != nil || nodeOf(answer.RaftId) != node.NodeID() {
				answer = nil
			}
			replies <- answer
		}()
	}
	answers := []*Standing{self}
	enough := func() bool { return farewell != Farewell_STAYING || judge(answers, len(members)).enough }
	var grace <-chan time.Time
	for missing := len(others); missing > 0; {
		select {
		case answer := <-replies:
			if missing--; answer != nil {
				answers = append(answers, answer)
			}
			if grace == nil && enough() {
				grace = time.After(pollGrace)
			}
		case <-grace:
			if grace = nil; enough() {
				missing = 0
			}
		}
	}
	return answers, judge(answers, len(members))
}

func (c *Cell) ownStanding() *Standing {
	var s *Standing
	if r := c.running(); r != nil {
		s = r.standing()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if s == nil {
		s = c.standing.CloneVT()
		s.Forced = c.config.ForceFromSurvivors && time.Since(c.opened) > forceDelay
		for _, p := range c.heard {
			s.Awaits = s.Awaits || p.Farewell != Farewell_STAYING && time.Since(p.at) < restartPatience
		}
	}
	s.Run = c.run
	return s
}

func (c *Cell) servePoll(_ context.Context, from *vault.Identity, asker *Standing) (*Standing, error) {
	if err := c.admit(from, asker.RaftId); err != nil {
		return nil, err
	}
	r := c.running()
	if r != nil && asker.Farewell == Farewell_ENDING_ALL {
		c.stop(ErrLifeOver)
	}
	if c.ctx.Err() != nil {
		return nil, errStopped
	}
	c.mu.Lock()
	before := c.heard[from.Node]
	c.heard[from.Node] = poller{asker, time.Now()}
	c.mu.Unlock()
	if before.GetRun() != asker.Run || before.GetRaftId() != asker.RaftId || before.GetTerm() != asker.Term || before.GetLast().compare(asker.Last) != 0 {
		c.news.Ring()
	}
	if r != nil {
		r.do(func() { r.welcome(asker) })
	}
	return c.ownStanding(), nil
}
