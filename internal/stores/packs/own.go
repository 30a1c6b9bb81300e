package packs

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// ReadPart answers a client that joins chunks by itself: with the holders of their packs, and perhaps this node's pieces.
// It asks no other node, and waits for no news. The client makes an ordinary read of whatever it then lacks.
func (s *Service) ReadPart(ctx context.Context, part api.ReadPart, refs []vault.Ref, priority Priority) (*api.Chunks, error) {
	for i := 1; i < len(refs); i++ {
		if refs[i-1].Compare(refs[i]) >= 0 {
			return nil, vault.Errorf(vault.Invalid, "a read of pieces names its chunks in order, and each once")
		}
	}
	wants := wantsAt(refs, allPlaces(refs))
	asked := SlotsAsked(wants)
	s.locate(wants, asked, shard.Enough)
	memory := new(ReadMemory)
	reply := &api.Chunks{Head: new(api.ReadReply), Release: memory.Release}
	for _, w := range wants {
		reply.Head.Holders = append(reply.Head.Holders, &api.Holders{DataShards: uint32(w.Geometry.Data()), Nodes: w.Nodes})
	}
	if part != api.ReadPart_OWN_PIECES {
		return reply, nil
	}

	ctx, leave, err := s.awaitRead(ctx, min(priority, Background), len(refs))
	if err != nil {
		return nil, err
	}
	defer leave()
	if err := s.store.FetchOwn(ctx, s.self.NodeID(), memory.local(), wants); err != nil {
		return nil, err
	}
	for _, w := range wants {
		pieces, lengths := s.ownPieces(w, asked[w].Len())
		reply.Sealed, reply.Head.Lengths = append(reply.Sealed, pieces), append(reply.Head.Lengths, lengths...)
	}
	return reply, nil
}

// ownPieces returns this node's pieces of all the chunks that were asked of a pack, or of none.
func (s *Service) ownPieces(w *shard.Want, asked int) (pieces []byte, chunkBytes []uint32) {
	index := slices.Index(w.Nodes, s.self.Id)
	if index < 0 || w.Shards[index] == nil || w.Shards[index].Slots.Len() != asked {
		return nil, make([]uint32, asked)
	}
	return w.Shards[index].Pieces()
}
