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
// when a cellmate asks for one or votes, and every second or two while a cellmate is demoted.
const (
	// Rounds are roundGap apart in a calm cell. Half of the usual record is added, so noisy hosts are seldom probed.
	roundGap, longestRoundGap = 50 * time.Millisecond, 500 * time.Millisecond
	// A watch ends after so many rounds without a lag, which is sooner if nobody else has seen one.
	quietRounds, ownQuietRounds = judgedRounds, 3
	// It ends after mostRounds, or after longestWatch if a node has yet to answer at all.
	mostRounds   = 2 * judgedRounds
	longestWatch = 3 * time.Second
	// rewatchGap, and up to as much again, passes between the watches of a cell that has a demoted node.
	rewatchGap = time.Second
)

var askToWatch = wire.NewMethod[Ping, Ping]("peers.askForProbe", vault.RoleNode, wire.AnyStage)

func (p *Peers) watchForSlowness() {
	p.watches, p.slowVotes.voters = make(chan bool), map[vault.NodeID]recent{}
	p.probations = map[vault.NodeID]probation{}
	p.serveProbes()
	voteSlow.Handle(p.server, p.serveVote)
	askToWatch.Handle(p.server, func(context.Context, *vault.Identity, *Ping) (*Ping, error) {
		p.startWatch(false)
		return &Ping{}, nil
	})
	go func() {
		var again <-chan time.Time
		for {
			select {
			case <-p.life.Done():
				return
			case own := <-p.watches:
				p.watch(own)
			case <-again:
				p.watch(false)
			}
			if again = nil; len(p.demotedAt(p.Self().SiteID())) > 0 {
				again = time.After(rewatchGap + rand.N(rewatchGap))
			}
		}
	}()
}

// startWatch does nothing during a watch.
func (p *Peers) startWatch(own bool) {
	select {
	case p.watches <- own:
	default:
	}
}

// watch runs one. If it is the node's own, and finds a lag, the cellmates are asked to watch too. They are not left to
// wait for its verdict, which may be stuck behind a lost packet for seconds.
func (p *Peers) watch(own bool) {
	ctx, cancel := context.WithCancel(p.life)
	defer cancel()
	self, gauges := &gauge{id: p.identity.Node, to: p.local}, []*gauge(nil)
	for _, member := range p.Members() {
		if mate := p.mate(member.NodeID()); mate != nil && !mate.Down() {
			gauges = append(gauges, &gauge{id: mate.id, to: mate})
		}
	}
	for round, quiet, began := 1, 0, time.Now(); quiet < quietRounds && (!own || quiet < ownQuietRounds); round++ {
		self.send(ctx)
		for _, g := range gauges {
			g.send(ctx)
		}
		if !pace.Sleep(ctx, min(roundGap+p.records.usual(time.Now())/2, longestRoundGap)) {
			return
		}
		p.lateness.Woke(time.Now()) // the answers that are here get read
		mine, runs := self.read()
		mates, allAnswered := readAll(gauges)
		if !runs || len(mates) <= leastFellows {
			return
		}
		late, lags := lateAmong(mine, mates)
		p.records.note(time.Now(), mates, late)
		for i, r := range mates {
			lags = lags || late[i] > 0 && !r.demoted
		}
		if quiet++; lags {
			if quiet = 0; own {
				own = false
				p.askCellToWatch()
			}
		}
		for _, r := range slowAmong(mine, mates) {
			p.foundSlow(r)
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
