package packs

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/shard"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

// tablesAtOnce bounds the tables that one call holds in memory.
const tablesAtOnce = 64

var sizeMethod = wire.NewMethod[SizeRequest, SizeReply]("packs.size", vault.RoleNode)

// Size returns the sealed bytes of the refs' chunks, from their packs' tables. Lost ones count for nothing.
func (s *Service) Size(ctx context.Context, refs refset.Set) (uint64, error) {
	var total atomic.Uint64
	_, err := s.inParts(ctx, refs, func(ctx context.Context, cell vault.CellID, part []byte) error {
		reply, err := sizeMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), cell), &SizeRequest{Refs: part})
		if err != nil {
			return vault.Errorf(vault.Unavailable, "measuring chunks in cell %d: %v", cell, err)
		}
		total.Add(reply.Bytes)
		return nil
	})
	return total.Load(), err
}

func (s *Service) serveSize(ctx context.Context, _ *vault.Identity, request *SizeRequest) (*SizeReply, error) {
	refs, err := refset.Decode(request.Refs)
	if err != nil {
		return nil, err
	}
	if err := s.Complete(ctx, maps.Keys(refs)); err != nil {
		return nil, err
	}
	reply := new(SizeReply)
	for ids := range slices.Chunk(refs.Packs(), tablesAtOnce) {
		wants := make([]*shard.Want, len(ids))
		for i, id := range ids {
			wants[i] = &shard.Want{Pack: id, Slots: refs[id]}
		}
		if err := s.gather(ctx, wants, shard.IDsOnly); err != nil {
			return nil, err
		}
		for _, w := range wants {
			w.Shards.List(func(slot uint16, _ vault.ChunkID, length int) {
				if refs[w.Pack].Has(slot) {
					reply.Bytes += uint64(length)
				}
			})
		}
	}
	return reply, nil
}
