package peers

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node is demoted while half of its cell vote it slow, each from probes of its own. So a node
// with a bad cable, to which all look slow, demotes nobody. Every node of the cell and of its
// twin counts the votes for itself. The result only steers: no answer depends on it.
const (
	voteLife = 10 * time.Second
	// voteGap is the least time between a node's votes against one cellmate.
	voteGap = 2 * time.Second
)

var voteSlow = wire.NewMethod[SlowVote, Ping]("peers.voteSlow", vault.RoleNode, wire.AnyStage)

// slowVotes holds what this node has seen and been told of slow nodes.
type slowVotes struct {
	mu       sync.Mutex
	voters   map[vault.NodeID]recent
	toldSlow time.Time // when this node was last told that it is demoted itself
}

// isStarved reports whether a node has lately voted against itself: see starved.go. The caller holds mu.
func (c *slowVotes) isStarved(id vault.NodeID) bool { return time.Since(c.voters[id][id]) < voteLife }

// recent is when each node last did something.
type recent map[vault.NodeID]time.Time

func (r recent) within(life time.Duration) int {
	maps.DeleteFunc(r, func(_ vault.NodeID, at time.Time) bool { return time.Since(at) >= life })
	return len(r)
}

func (p *Peers) voteSlow(id vault.NodeID) {
	for at := range vault.Site(vault.Sites) {
		for _, member := range p.Map().Members(at, p.Self().CellID()) {
			go func() { _, _ = voteSlow.Call(p.life, p.Node(member.NodeID()), &SlowVote{Node: uint32(id)}) }()
		}
	}
}

func (p *Peers) serveVote(_ context.Context, from *vault.Identity, request *SlowVote) (*Ping, error) {
	v, id := p.view.Load(), vault.NodeID(request.Node)
	subject, voter := v.siteMap.Node(id), v.siteMap.Node(from.Node)
	if subject == nil || voter == nil || subject.Site != voter.Site || subject.Cell != voter.Cell || subject.Cell != v.self.Cell {
		return nil, vault.Errorf(vault.Invalid, "node %d is not a cellmate of node %d", id, from.Node)
	}
	at, needed := subject.SiteID(), len(v.siteMap.Members(subject.SiteID(), subject.CellID()))/2
	p.slowVotes.mu.Lock()
	if p.slowVotes.voters[id] == nil {
		p.slowVotes.voters[id] = recent{}
	}
	if request.Carried {
		p.slowVotes.toldSlow = time.Now()
	} else {
		p.slowVotes.voters[id][from.Node] = time.Now()
	}
	p.slowVotes.mu.Unlock()
	p.countVotes(id, at, needed)
	time.AfterFunc(voteLife, func() { p.countVotes(id, at, needed) })
	if at == v.self.SiteID() && from.Node != p.identity.Node && from.Node != id && !wire.Slow(p.Node(id)) {
		p.startWatch(askedFor)
	}
	return &Ping{}, nil
}

// countVotes demotes a node, or takes it back, as the votes stand.
func (p *Peers) countVotes(id vault.NodeID, at vault.Site, needed int) {
	p.counting.Lock()
	defer p.counting.Unlock()
	c := &p.slowVotes
	c.mu.Lock()
	starved := c.isStarved(id)
	told := id == p.identity.Node && time.Since(c.toldSlow) < voteLife
	voted := c.voters[id].within(voteLife) >= needed || starved || told
	c.mu.Unlock()
	was, demoted, probation := wire.Slow(p.Node(id)), len(p.demotedAt(at)), p.probations[id]
	slow := (voted || time.Now().Before(probation.until)) && (was || demoted < needed-1) // most of the cell stays to take the work
	if slow == was || p.life.Err() != nil {
		return
	}
	if !slow {
		probation.back = time.Now()
	} else if demoted == 0 { // nodes that may be well again must leave a place for one that is not
		time.AfterFunc(probation.begin(time.Now()), func() { p.countVotes(id, at, needed) })
	}
	p.probations[id] = probation
	if id == p.identity.Node {
		p.local.demoted.Store(slow)
	} else if n := p.node(id); n != nil {
		n.remote.SetSlow(slow)
	}
	if at != p.Self().SiteID() {
		return
	}
	p.slowness.OnSlow(id, slow)
	if slow && !starved && id != p.identity.Node {
		p.startWatch(review)
		go func() { _, _ = voteSlow.Call(p.life, p.Node(id), &SlowVote{Node: uint32(id), Carried: true}) }()
	}
}

// Demoted reports whether this node has been demoted as slow.
func (p *Peers) Demoted() bool { return p.local.Slow() }

// needsReview reports whether a cellmate is demoted that only probes can keep so.
func (p *Peers) needsReview() bool {
	demoted := p.demotedAt(p.Self().SiteID())
	p.slowVotes.mu.Lock()
	defer p.slowVotes.mu.Unlock()
	return slices.ContainsFunc(demoted, func(id uint32) bool { return !p.slowVotes.isStarved(vault.NodeID(id)) })
}

// demotedAt returns the demoted nodes of this node's cell, or of its twin.
func (p *Peers) demotedAt(at vault.Site) (ids []uint32) {
	for _, member := range p.Map().Members(at, p.Self().CellID()) {
		if wire.Slow(p.Node(member.NodeID())) {
			ids = append(ids, member.Id)
		}
	}
	return ids
}
