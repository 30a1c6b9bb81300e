package site

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// Placement returns the nodes of a cell that may take new shards, best first:
// live ones before the rest, spread over racks, and otherwise at random.
func Placement(p Peers) []*Node {
	nodes := slices.DeleteFunc(slices.Clone(p.Members()), (*Node).GetLeaving)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	rank, inRack := make(map[*Node]int, len(nodes)), map[string]int{}
	for _, n := range nodes {
		if !p.Alive(n.NodeID()) {
			rank[n] = len(nodes)
		} else if n.Rack != "" {
			rank[n] = inRack[n.Rack]
			inRack[n.Rack]++
		}
	}
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(rank[a], rank[b]) })
	return nodes
}
