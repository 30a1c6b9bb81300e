package site

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Standing is what a writer knows of a node.
type Standing struct {
	Slow bool
	Free int64 // bytes; 0 until known
}

// Placement returns the nodes of a cell that may take new shards, best first: live ones before the
// rest and quick ones before slow, then spread over racks, then at random in proportion to free
// space. One whose space is not known comes first, so that it becomes known. With no standing, all are alike.
func Placement(p Peers, standing func(*Node) Standing) []*Node {
	type candidate struct {
		node         *Node
		doubt, crowd int
		draw         float64
	}
	members := p.Members()
	all := make([]candidate, 0, len(members))
	for _, node := range members {
		if node.Leaving {
			continue
		}
		one, known := candidate{node: node}, Standing{Free: 1}
		if standing != nil {
			known = standing(node)
		}
		if known.Free > 0 {
			one.draw = rand.ExpFloat64() / float64(known.Free)
		}
		if !p.Alive(node.NodeID()) {
			one.doubt = 2
		} else if known.Slow || wire.Slow(p.Node(node.NodeID())) {
			one.doubt = 1
		}
		all = append(all, one)
	}
	order := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.doubt, b.doubt), cmp.Compare(a.crowd, b.crowd), cmp.Compare(a.draw, b.draw))
	}
	slices.SortFunc(all, order)
	for i := range all {
		for _, earlier := range all[:i] {
			if rack := all[i].node.Rack; rack != "" && rack == earlier.node.Rack {
				all[i].crowd++
			}
		}
	}
	slices.SortFunc(all, order)
	nodes := make([]*Node, len(all))
	for i := range all {
		nodes[i] = all[i].node
	}
	return nodes
}
