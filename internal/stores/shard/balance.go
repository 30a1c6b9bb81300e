package shard

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// mostOwed bounds how far a node can fall behind in data bytes, and so how long it is favoured after it returns.
const mostOwed = 1 << 30

// dataFirst orders a pack's nodes so that the data shards, which reads prefer, go to those that this writer has given the
// fewest. A node that was passed over as slow for a while then still serves its share of a restore.
func (c *Cell) dataFirst(nodes []*site.Node, g pack.Geometry, shardBytes int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range nodes {
		c.dataGiven[node.NodeID()] = max(c.dataGiven[node.NodeID()], c.mostData-mostOwed)
	}
	slices.SortStableFunc(nodes, func(a, b *site.Node) int { return cmp.Compare(c.dataGiven[a.NodeID()], c.dataGiven[b.NodeID()]) })
	for _, node := range nodes[:g.Data()] {
		c.dataGiven[node.NodeID()] += int64(shardBytes)
		c.mostData = max(c.mostData, c.dataGiven[node.NodeID()])
	}
}
