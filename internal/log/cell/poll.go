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
)

// join polls until R16 lets the replica start, and runs it.
func (c *Cell) join() error {
	began := time.Now()
	for pause := firstPollPause; c.life.Err() == nil; pause = min(2*pause, lastPollPause) {
		answers, v := c.poll(c.config.ForceFromSurvivors && time.Since(began) > forceDelay)
		if c.abandons(answers) {
			v = verdict{action: forget, why: "the cell is starting again from its twin"}
		}
		var err error
		switch v.action {
		case proceed:
			return c.start(v)
		case forget:
			c.config.Logger.Warn("dropping a history that the cell has left behind; this node will copy the cell's")
			err = c.disk.forget()
			if v.why != "" && err == nil {
				err = c.disk.heal()
			}
		case found:
			v.why, err = c.found(answers)
		case wait:
		}
		if err != nil {
			return err
		}
		c.mu.Lock()
		if v.why != c.waiting && pause == lastPollPause {
			c.config.Logger.Warn("waiting to join the cell", "reason", v.why)
		}
		c.standing, c.waiting = c.disk.standing(c.disk.hard.term, c.disk.hard.commit), cmp.Or(v.why, c.waiting)
		c.mu.Unlock()
		if v.why != "" {
			c.awaitNews(pause)
		}
	}
	return nil
}

func (c *Cell) awaitNews(longest time.Duration) {
	pace.Sleep(c.life, firstPollPause/2)
	c.news.WaitFor(c.life, longest)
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

// start gives up the vote in every term that the node may have voted in, then runs Raft.
func (c *Cell) start(v verdict) error {
	d := c.disk
	if d.state.Point().Index == 0 {
		if err := d.begin(v.charter); err != nil {
			return err
		}
	}
	if eraOf(v.term) > eraOf(v.floor.GetTerm()) {
		c.config.Logger.Warn("starting the cell from its survivors, on the operator's word")
	}
	if d.hard.term < v.term || d.hard.vote == 0 {
		d.hard.term, d.hard.vote = max(d.hard.term, v.term), d.id
		if err := d.log.Append(0, d.record()); err != nil {
			return err
		}
	}
	r, err := newReplica(c, v.floor)
	if err != nil {
		return err
	}
	c.replica = r
	close(c.started)
	c.tasks.Go(r.appendLoop)
	c.tasks.Go(r.applyLoop)
	c.tasks.Go(c.catchUp)
	c.tasks.Go(c.pollWhileLost)
	r.begin(v.leader)
	<-c.life.Done()
	r.end()
	return nil
}

func (c *Cell) catchUp() {
	for c.Barrier(c.life) != nil {
		if !pace.Sleep(c.life, firstPollPause) {
			return
		}
	}
	close(c.caughtUp)
	if err := c.disk.heal(); err != nil {
		c.config.Logger.Warn("cannot remove the cell's damaged state", "error", err)
	}
}

// pollWhileLost polls when the replica asks for it. That tells a leader of a node that it
// does not list, and lowers a floor set by a voter that has died since.
func (c *Cell) pollWhileLost() {
	for {
		select {
		case <-c.life.Done():
			return
		case <-c.replica.lost:
		}
		answers, v := c.poll(false)
		if c.abandons(answers) {
			v.action = forget
		}
		switch v.action {
		case forget:
			c.stop(vault.Errorf(vault.Failed, "the cell has left this node's history behind: start the node again to rejoin"))
		case proceed:
			c.replica.do(func() { c.replica.lowerFloor(v.floor) })
		case wait, found:
		}
		pace.Sleep(c.life, lastPollPause)
	}
}

// poll asks every member for its standing.
func (c *Cell) poll(force bool) ([]*Standing, verdict) {
	ctx, cancel := context.WithTimeout(c.life, pollTimeout)
	defer cancel()
	self, members := c.ownStanding(), c.config.Peers.Members()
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
	var enough <-chan time.Time
	for range others {
		select {
		case answer := <-replies:
			if answer != nil {
				answers = append(answers, answer)
			}
		case <-enough:
			return answers, judge(answers, len(members), force)
		}
		if enough == nil && judge(answers, len(members), false).action == proceed {
			enough = time.After(pollGrace)
		}
	}
	return answers, judge(answers, len(members), force)
}

func (c *Cell) ownStanding() *Standing {
	if r := c.running(); r != nil {
		return r.standing()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.standing
}

func (c *Cell) servePoll(_ context.Context, from *vault.Identity, asker *Standing) (*Standing, error) {
	if err := c.admit(from, asker.RaftId); err != nil {
		return nil, err
	}
	if c.life.Err() != nil {
		return nil, errStopped
	}
	c.mu.Lock()
	before := c.heard[from.Node]
	c.heard[from.Node] = asker
	c.mu.Unlock()
	if before.GetRaftId() != asker.RaftId || before.GetTerm() != asker.Term {
		c.news.Ring()
	}
	if r := c.running(); r != nil {
		r.do(func() { r.welcome(asker) })
	}
	return c.ownStanding(), nil
}
