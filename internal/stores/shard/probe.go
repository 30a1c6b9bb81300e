package shard

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// GeometryOnDisks tells how a pack that no directory knows is coded, by asking each node for every shard of a wide one.
// It is narrow if no node has any with one of the slots.
func (c *Cell) GeometryOnDisks(ctx context.Context, id vault.PackID, slots refset.Slots) (pack.Geometry, error) {
	var wants []*Want
	for _, node := range c.peers.Members() {
		wants = append(wants, &Want{Pack: id, Nodes: slices.Repeat([]uint32{node.Id}, pack.Wide.Shards()), Geometry: pack.Wide, Slots: slots})
	}
	if err := c.Fetch(ctx, wants, IDsOnly); err != nil {
		return 0, err
	}
	if slices.ContainsFunc(wants, func(w *Want) bool { return w.Shards != pack.Shards{} }) {
		return pack.Wide, nil
	}
	return pack.Narrow, nil
}
