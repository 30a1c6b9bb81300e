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

// A node is set aside while half of its cell accuse it, each from a trial of its own. So a node
// with a bad cable, to which all look slow, sets nobody aside. Every node of the cell and of its
// twin counts the accusations for itself. The verdict only steers: no answer depends on it.
const (
	accusationLife = 10 * time.Second
	retrialGap     = 2 * time.Second
	// maxSlow nodes of a cell can be aside at once, which leaves enough for a pack.
	maxSlow = vault.ParityShards
)

var accuse = wire.NewMethod[Accusation, Ping]("peers.accuse", vault.RoleNode)

// court holds what this node has seen and been told of slow nodes.
type court struct {
	mu              sync.Mutex
	lagged, pleaded recent
	accusers        map[vault.NodeID]recent
	upheld          time.Time // when this node was last told of its own verdict
	aside           [vault.Sites][]vault.NodeID
}

// recent is when each node last did something.
type recent map[vault.NodeID]time.Time

func (r recent) within(life time.Duration) int {
	maps.DeleteFunc(r, func(_ vault.NodeID, at time.Time) bool { return time.Since(at) >= life })
	return len(r)
}

// standsOut adds a node to those that are under one kind of suspicion, and reports whether they are few.
func (c *court) standsOut(among recent, id vault.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	among[id] = time.Now()
	return among.within(lagMemory) <= maxSlow
}

func (p *Peers) accuse(id vault.NodeID) {
	for at := range vault.Site(vault.Sites) {
		for _, member := range p.Map().Members(at, p.Self().CellID()) {
			go func() { _, _ = accuse.Call(p.life, p.Node(member.NodeID()), &Accusation{Node: uint32(id)}) }()
		}
	}
}

func (p *Peers) serveAccusation(_ context.Context, from *vault.Identity, request *Accusation) (*Ping, error) {
	v, id := p.view.Load(), vault.NodeID(request.Node)
	accused, accuser := v.siteMap.Node(id), v.siteMap.Node(from.Node)
	if accused == nil || accuser == nil || accused.Site != accuser.Site || accused.Cell != accuser.Cell || accused.Cell != v.self.Cell {
		return nil, vault.Errorf(vault.Invalid, "node %d is not a cellmate of node %d", id, from.Node)
	}
	at, needed := accused.SiteID(), len(v.siteMap.Members(accused.SiteID(), accused.CellID()))/2
	p.court.mu.Lock()
	if p.court.accusers[id] == nil {
		p.court.accusers[id] = recent{}
	}
	if request.Upheld {
		p.court.upheld = time.Now()
	} else {
		p.court.accusers[id][from.Node] = time.Now()
	}
	p.court.mu.Unlock()
	p.judge(id, at, needed)
	time.AfterFunc(accusationLife, func() { p.judge(id, at, needed) })
	if at == v.self.SiteID() && id != p.identity.Node && from.Node != p.identity.Node {
		go p.prosecute(id)
	}
	return &Ping{}, nil
}

// judge sets a node aside, or takes it back, as the accusations stand.
func (p *Peers) judge(id vault.NodeID, at vault.Site, needed int) {
	p.judging.Lock()
	defer p.judging.Unlock()
	c := &p.court
	c.mu.Lock()
	was := slices.Contains(c.aside[at], id)
	accused := c.accusers[id].within(accusationLife) >= needed || id == p.identity.Node && time.Since(c.upheld) < accusationLife
	slow := accused && (was || len(c.aside[at]) < maxSlow)
	if c.aside[at] = slices.DeleteFunc(c.aside[at], func(other vault.NodeID) bool { return other == id }); slow {
		c.aside[at] = append(c.aside[at], id)
	}
	c.mu.Unlock()
	if slow == was || p.life.Err() != nil {
		return
	}
	if id == p.identity.Node {
		p.local.aside.Store(slow)
	} else if n := p.node(id); n != nil {
		n.remote.SetSlow(slow)
	}
	if at != p.Self().SiteID() {
		return
	}
	if p.slowness.OnVerdict(id, slow); slow && id != p.identity.Node {
		go func() { _, _ = accuse.Call(p.life, p.Node(id), &Accusation{Node: uint32(id), Upheld: true}) }()
	}
}

// Aside reports whether this node has been set aside as slow.
func (p *Peers) Aside() bool { return p.local.Slow() }

func (p *Peers) slowCellmates() (ids []uint32) {
	p.court.mu.Lock()
	defer p.court.mu.Unlock()
	for _, id := range p.court.aside[p.Self().Site] {
		ids = append(ids, uint32(id))
	}
	return ids
}
