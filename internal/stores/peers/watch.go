package peers

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// In a watch, a node sends the same small probe to every node of its cell, round after round. It asks those that it
// finds slow last (see judge.go), and votes against them (see votes.go). A watch begins when the node's own work lags,
// when a cellmate asks for one or votes, and every few seconds while a cellmate is demoted.
const (
	// A watch ends after so many rounds without a lag, which is sooner if nobody else has seen one.
	quietRounds, ownQuietRounds = judgedRounds, 3
	// It ends after mostRounds, or after longestWatch if a node has yet to answer at all.
	mostRounds   = 2 * judgedRounds
	longestWatch = 3 * time.Second
	// rewatchGap, and up to as much again, passes between the watches of a cell that has a demoted node.
	rewatchGap = 2 * time.Second
)

// reason is why a watch runs.
type reason int

const (
	ownLag   reason = iota // nobody else knows of it yet
	askedFor               // or another has voted
	review                 // of the demoted nodes. It draws on no budget, or one long illness would make a cell restless.
)

var askToWatch = wire.NewMethod[Ping, Ping]("peers.askForProbe", vault.RoleNode, wire.AnyStage)

func (p *Peers) watchForSlowness() {
	p.watches, p.slowVotes.voters = make(chan reason), map[vault.NodeID]recent{}
	p.budget = newBudget()
	p.probations = map[vault.NodeID]probation{}
	p.serveProbes()
	voteSlow.Handle(p.server, p.serveVote)
	askToWatch.Handle(p.server, func(context.Context, *vault.Identity, *Ping) (*Ping, error) {
		p.startWatch(askedFor)
		return &Ping{}, nil
	})
	go func() {
		var again <-chan time.Time
		for {
			select {
			case <-p.life.Done():
				return
			case why := <-p.watches:
				p.watch(why)
			case <-again:
				if p.needsReview() {
					p.watch(review)
				}
			}
			if again = nil; len(p.demotedAt(p.Self().SiteID())) > 0 {
				again = time.After(rewatchGap + rand.N(rewatchGap))
			}
		}
	}()
}

// startWatch does nothing during a watch.
func (p *Peers) startWatch(why reason) {
	select {
	case p.watches <- why:
	default:
	}
}

// watch runs one. If it is the node's own, and finds a lag, the cellmates are asked to watch too. They are not left to
// wait for its verdict, which may be stuck behind a lost packet for seconds.
func (p *Peers) watch(why reason) {
	ctx, cancel := context.WithCancel(p.life)
	defer cancel()
	self, gauges := &gauge{id: p.identity.Node, to: p.local}, []*gauge(nil)
	for _, member := range p.Members() {
		if mate := p.mate(member.NodeID()); mate != nil && !mate.Down() {
			gauges = append(gauges, &gauge{id: mate.id, to: mate})
		}
	}
	for round, quiet, began := 1, 0, time.Now(); quiet < quietRounds && (why != ownLag || quiet < ownQuietRounds); round++ {
		if p.Demoted() { // all others may look slow to it
			return
		}
		if why != review {
			p.budget.spend()
		}
		t := p.budget.tempo()
		self.send(ctx)
		for _, g := range gauges {
			g.send(ctx)
		}
		if !pace.Sleep(ctx, t.gap) {
			return
		}
		p.lateness.Woke(time.Now()) // the answers that are here get read
		mine, runs := self.read()
		mates, allAnswered := readAll(gauges)
		if !runs || len(mates) <= leastFellows {
			return
		}
		if quiet++; t.someLag(mine, mates) {
			if why == ownLag {
				p.askCellToWatch()
			}
			quiet, why = 0, askedFor
		}
		slow := t.slowAmong(mine, mates)
		for _, r := range slow {
			p.foundSlow(r)
		}
		if quiet > 1 && len(slow) > 0 && len(slow) == len(p.demotedAt(p.Self().SiteID())) { // the cell knows all that this would show
			return
		}
		if round >= mostRounds && (allAnswered || time.Since(began) >= longestWatch) {
			return
		}
	}
}

func readAll(gauges []*gauge) (readings []reading, allAnswered bool) {
	allAnswered = true
	for _, g := range gauges {
		if r, up := g.read(); up {
			readings, allAnswered = append(readings, r), allAnswered && r.reply != nil
		}
	}
	return readings, allAnswered
}

func (p *Peers) askCellToWatch() {
	for _, member := range p.membersBut(0, p.Self().SiteID(), p.Self().CellID()) {
		go func() { _, _ = askToWatch.Call(p.life, member, &Ping{}) }()
	}
}

// foundSlow votes against a node that has yet to answer only if it is frozen, since it may be busy. One silence
// is the transport's affair, but for two cases: a rush cannot wait for it, and it is patient with a node's second.
func (p *Peers) foundSlow(r reading) {
	n := p.node(r.id)
	if n == nil {
		return
	}
	p.health.Note(r.id, site.Lagging)
	frozen := !n.remote.HeardWithin(r.latest()) && (p.lateness.InRush() || n.remote.LatelySilent())
	if r.reply != nil || frozen {
		n.votes.Do(func() { p.voteSlow(r.id) })
	}
}
