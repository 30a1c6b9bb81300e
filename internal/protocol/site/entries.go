package site

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A few of a catalog cell's nodes, its entry nodes, take its small backups. The fewer they are, the larger every group
// is, but each then does several times the work of its cellmates. So they are dealt over the site's hosts, about one
// to a host. This only steers: every node takes backups, and programs that disagree about it still work together.
// See journal/entry-nodes-by-host.md.

// LeastEntries is how many entry nodes a cell has, unless it is large and the site has hosts for more.
const LeastEntries = 4

// mostStandIns follow an entry node, since a cell works with so many nodes down.
const mostStandIns = vault.CellFailures

// CellsPerHub catalog cells share a hub of the index: the last node but one of the first of them.
// A hub has one thread's worth of turns, which the chunks of eight busy cells overrun.
const CellsPerHub = 2

// What a duty weighs on a host. A cell's first node tends to lead. A hub does less work than an entry node,
// but every backup of both sites waits for it, so its host is the last to get one.
const (
	leaderLoad = 1
	entryLoad  = 2
	hubLoad    = 3
)

// Lineup is a cell's nodes at one site: the one that tends to lead, then the entry nodes, and then the rest.
type Lineup struct {
	Nodes   []*Node
	entries int
}

// Entries returns the entry nodes.
func (l Lineup) Entries() []*Node { return l.Nodes[min(1, len(l.Nodes)):][:l.entries] }

// InTurn returns the nodes in the order to try them, from the one at first. An entry node is followed by stand-ins
// that are none: its neighbour has a crowd of its own, and with two would be the next to fall behind.
func (l Lineup) InTurn(first int) []*Node {
	line := slices.Concat(l.Nodes[first:], l.Nodes[:first])
	others := l.Nodes[min(1+l.entries, len(l.Nodes)):]
	if first == 0 || first > l.entries || len(others) == 0 {
		return line
	}
	own := (first - 1) % len(others)
	standIns := slices.Concat(others[own:], others[:own])
	// What ails a node most often ails its host. And the cell's hub has work enough.
	host, hub := line[0].Host(), others[max(len(others)-2, 0)]
	drawback := func(n *Node) int {
		switch {
		case n.Host() == host:
			return 2
		case n == hub:
			return 1
		}
		return 0
	}
	slices.SortStableFunc(standIns, func(a, b *Node) int { return drawback(a) - drawback(b) })
	for i, standIn := range standIns[:min(mostStandIns, len(standIns))] {
		moveBack(line, slices.Index(line, standIn), 1+i)
	}
	return line
}

// Lineup returns a cell's. It walks the whole map.
func (m *Map) Lineup(s vault.Site, cell vault.CellID) Lineup {
	if int(cell) >= len(m.Cells) || m.Cells[cell].Joining {
		members := m.Members(s, cell)
		return Lineup{members, max(min(LeastEntries, len(members)-1), 0)}
	}
	catalogs := m.OpenCells()
	hosts, hands := map[string]*hostLoad{}, make([]hand, len(catalogs))
	for i, id := range catalogs {
		hands[i] = newHand(m.Members(s, id), hosts, i%CellsPerHub == 0)
	}
	most := max(len(hosts)/len(catalogs), LeastEntries)
	for turn := range most {
		for i := range hands {
			if h := &hands[i]; turn < h.mostEntries() {
				h.pickEntry()
			}
		}
	}
	return hands[slices.Index(catalogs, cell)].Lineup
}

// hostLoad is one host while entry nodes are dealt.
type hostLoad struct {
	load int
	free int // its nodes that could still be picked
}

// hand is one cell while entry nodes are dealt.
type hand struct {
	Lineup
	hosts []*hostLoad // of each node
}

func newHand(members []*Node, hosts map[string]*hostLoad, hasHub bool) hand {
	h := hand{Lineup{Nodes: members}, make([]*hostLoad, len(members))}
	for i, n := range members {
		name := n.Host()
		if hosts[name] == nil {
			hosts[name] = new(hostLoad)
		}
		h.hosts[i] = hosts[name]
		switch {
		case i == 0:
			h.hosts[i].load += leaderLoad
		case hasHub && i == len(members)-2:
			h.hosts[i].load += hubLoad
		default:
			h.hosts[i].free++
		}
	}
	return h
}

// mostEntries leaves about half of a large cell as stand-ins.
func (h *hand) mostEntries() int {
	return min(max((len(h.Nodes)+1)/2, LeastEntries), len(h.Nodes)-1)
}

// pickEntry takes the first node of the least loaded hosts. Of those, it leaves to other cells the ones that they can
// use.
func (h *hand) pickEntry() {
	next := 1 + h.entries
	best := next
	for i := next; i < len(h.hosts); i++ {
		if a, b := h.hosts[i], h.hosts[best]; a.load < b.load || a.load == b.load && a.free < b.free {
			best = i
		}
	}
	h.hosts[best].load += entryLoad
	h.hosts[best].free--
	moveBack(h.Nodes, best, next)
	moveBack(h.hosts, best, next)
	h.entries++
}

// moveBack moves one element to an earlier place, and keeps the order of the others.
func moveBack[T any](list []T, from, to int) {
	moved := list[from]
	copy(list[to+1:], list[to:from])
	list[to] = moved
}
