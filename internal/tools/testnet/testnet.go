// Package testnet joins one package's services in memory, for unit tests that
// need neither Raft nor sockets. Only tests and the cycle benchmark import it.
package testnet

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const maxVoters = 5

// Net is two sites of cells.
type Net struct {
	Map   *site.Map
	Nodes []*Node // Nodes[i] has ID i+1
	Cut   atomic.Bool
}

// Node is a site.Peers and a wire.Registrar, with its cell's log.
type Node struct {
	Log  rsm.Log
	Down atomic.Bool
	// Late is the time.Duration that calls from other nodes take to reach it, even if their callers give up.
	Late atomic.Int64

	net    *Net
	self   *site.Node
	routes sync.Map
	health site.Health
}

// New makes a net. The first node of each cell leads it until ctx ends.
func New(ctx context.Context, cells, nodesPerCell int, machines map[rsm.Machine]rsm.Apply) *Net {
	net := &Net{Map: &site.Map{
		Version: 1, Sites: []*site.SiteInfo{{Name: "east"}, {Name: "west"}}, Settings: site.DefaultSettings(),
	}}
	for cell := range cells {
		net.Map.Cells = append(net.Map.Cells, &site.Cell{})
		for s := range vault.Site(vault.Sites) {
			shared := &sharedLog{state: new(memory), machines: machines, site: s, cell: vault.CellID(cell), leader: vault.NodeID(len(net.Nodes) + 1)}
			for range nodesPerCell {
				id := uint32(len(net.Nodes) + 1)
				self := &site.Node{Id: id, Name: fmt.Sprint("node-", id), Address: "testnet", Site: uint32(s), Cell: uint32(cell)}
				if len(shared.voters) < maxVoters {
					shared.voters = append(shared.voters, self.NodeID())
				}
				net.Map.Nodes = append(net.Map.Nodes, self)
				net.Nodes = append(net.Nodes, &Node{net: net, self: self, Log: &replica{shared, ctx, self.NodeID()}})
			}
		}
	}
	return net
}

// Register implements wire.Registrar.
func (n *Node) Register(route wire.Route) { n.routes.Store(route.Name, route) }

// Self implements site.Peers.
func (n *Node) Self() *site.Node { return n.self }

// Map implements site.Peers.
func (n *Node) Map() *site.Map { return n.net.Map }

// Members implements site.Peers.
func (n *Node) Members() []*site.Node { return n.net.Map.Members(n.self.SiteID(), n.self.CellID()) }

// Alive implements site.Peers.
func (n *Node) Alive(id vault.NodeID) bool { return !n.net.Nodes[id-1].Down.Load() }

// Health implements site.Peers.
func (n *Node) Health() *site.Health { return &n.health }

// Node implements site.Peers.
func (n *Node) Node(id vault.NodeID) wire.Caller {
	return caller{n, []*site.Node{n.net.Nodes[id-1].self}}
}

// Cell implements site.Peers.
func (n *Node) Cell(s vault.Site, cell vault.CellID) wire.Caller {
	if s == n.self.SiteID() && cell == n.self.CellID() {
		return n.Node(n.self.NodeID())
	}
	return caller{n, n.net.Map.Members(s, cell)}
}

type caller struct {
	from *Node
	to   []*site.Node
}

func (c caller) Call(ctx context.Context, method wire.Spec, request, reply wire.Message) error {
	self := c.from.self
	for _, target := range c.to {
		node := c.from.net.Nodes[target.Id-1]
		found, ok := node.routes.Load(method.Name)
		if !ok || node.Down.Load() || c.from.Down.Load() || target.Site != self.Site && c.from.net.Cut.Load() {
			continue
		}
		route := found.(wire.Route)
		received := route.NewRequest()
		if err := copyMessage(received, request); err != nil {
			return err
		}
		if node != c.from {
			time.Sleep(time.Duration(node.Late.Load()))
		}
		from := &vault.Identity{Name: self.Name, Roles: vault.RoleNode, Node: self.NodeID(), Site: self.SiteID()}
		answer, err := route.Serve(ctx, from, received)
		if err != nil {
			return err
		}
		return copyMessage(reply, answer)
	}
	return vault.Errorf(vault.Unavailable, "%s: no node answers", method.Name)
}

func copyMessage(dst, src wire.Message) error {
	raw := make([]byte, src.SizeVT())
	if _, err := src.MarshalToSizedBufferVT(raw); err != nil {
		return err
	}
	return dst.UnmarshalVTUnsafe(raw)
}
