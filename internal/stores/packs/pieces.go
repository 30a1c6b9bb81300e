package packs

import (
	"bytes"
	"context"
	"io"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

var piecesMethod = wire.NewMethod[PiecesRequest, PiecesReply]("packs.pieces", vault.RoleNode, wire.Ordinary)

// poolPieces is the last resort for a chunk that neither site can read: both code alike, so
// enough different pieces between them give it back. It leaves Sealed nil if there are fewer. The ref names the want's slot.
func (s *Service) poolPieces(ctx context.Context, w *shard.Want, slot uint16, ref vault.Ref, atHand bool) (chunk pack.Chunk, err error) {
	if w.Shards.Holding(slot) == 0 {
		return chunk, nil
	}
	reply, err := piecesMethod.Call(ctx, site.Twin(s.config.Peers), &PiecesRequest{Ref: ref.Append(nil), AtHand: atHand})
	if err != nil {
		return chunk, err
	}
	var pooled pack.Shards
	for _, raw := range reply.Shards {
		part, _, _ := pack.Select(nil, io.NewSectionReader(bytes.NewReader(raw), 0, int64(len(raw))), refset.Slots(nil).With(ref.Slot), false)
		piece, err := pack.Parse(part)
		if err == nil && piece.Pack == ref.Pack && piece.Geometry == w.Geometry && piece.Slots.Has(ref.Slot) {
			pooled[piece.Index] = piece
		}
	}
	for index, own := range w.Shards {
		if own != nil && own.Slots.Has(slot) {
			pooled[index] = own.Part(slot, ref.Pack, refset.Slots(nil).With(ref.Slot))
		}
	}
	pooled.Join(func(_ uint16, joined pack.Chunk) { chunk = joined })
	return chunk, nil
}

func (s *Service) servePieces(ctx context.Context, _ *vault.Identity, request *PiecesRequest) (*PiecesReply, error) {
	ref, err := vault.ParseRef(request.Ref)
	if err != nil {
		return nil, err
	}
	w := &shard.Want{Pack: ref.Pack, Slots: refset.Slots(nil).With(ref.Slot)}
	if wants := []*shard.Want{w}; request.AtHand {
		// A site that has the chunk failed the read for another reason, such as load, and serving it slot by slot would add to that.
		if _, err = s.FetchOnce(ctx, wants, SlotsAsked(wants), shard.Enough); err == nil && w.Complete() {
			err = vault.Errorf(vault.Unavailable, "pack %s can be read here without pooling", ref.Pack)
		}
	} else {
		err = s.Gather(ctx, wants, shard.Enough)
	}
	if err != nil {
		return nil, err
	}
	return &PiecesReply{Shards: bytesOf(&w.Shards)}, nil
}

func bytesOf(shards *pack.Shards) (raws [][]byte) {
	for _, one := range shards {
		if one != nil {
			raws = append(raws, one.Bytes())
		}
	}
	return raws
}
