package packs

import (
	"context"
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

// A pack is copied from the twin in steps, so that other calls need not wait behind all of it.
// Even one chunk holds a thin link for too long, so a step can be a part of a chunk.

// Step returns about how many bytes a copy may ask the twin for next.
type Step = func() int64

// spareChunks is the room that a step leaves for chunks that are larger than the average. One can take four times that.
const spareChunks = 2

func oneStep() int64 { return math.MaxInt64 }

var sliceMethod = wire.NewMethod[SliceRequest, SliceReply]("packs.slice", vault.RoleNode, wire.Ordinary)

// recoverInSteps is RecoverChunks for a step at a time. The chunks take chunkBytes on average.
func (s *Service) recoverInSteps(
	ctx context.Context, w *shard.Want, all refset.Slots, chunkBytes int64, step Step,
) (slots refset.Slots, chunks []pack.Chunk, _ error) {
	for rest := slices.Collect(all.All()); len(rest) > 0; {
		count := int(min(step()/chunkBytes-spareChunks, int64(len(rest))))
		if count <= 0 {
			if chunk, ok := s.readInSlices(ctx, s.RefsOf(w.Pack, refset.Slots(nil).With(rest[0])), step); ok {
				slots, chunks, rest = slots.With(rest[0]), append(chunks, chunk), rest[1:]
				continue
			}
			count = 1 // RecoverChunks finds out what is wrong
		}
		var sought refset.Slots
		for _, slot := range rest[:count] {
			sought = sought.With(slot)
		}
		got, some, err := s.RecoverChunks(ctx, w, sought)
		if err != nil {
			return nil, nil, err
		}
		slots, chunks, rest = slots.Or(got), append(chunks, some...), rest[count:]
	}
	return slots, chunks, nil
}

// readInSlices reads the chunk of one ref from the twin.
func (s *Service) readInSlices(ctx context.Context, ref []vault.Ref, step Step) (chunk pack.Chunk, ok bool) {
	for {
		request := &SliceRequest{
			Ref: vault.AppendRefs(nil, ref), Offset: uint32(len(chunk.Sealed)), Length: uint32(min(step(), replyBytes)),
		}
		reply, err := sliceMethod.Call(ctx, site.Twin(s.config.Peers), request)
		if err != nil || len(reply.Part) == 0 {
			return chunk, false
		}
		chunk.Sealed = append(chunk.Sealed, reply.Part...)
		if len(reply.Id) == len(chunk.ID) {
			chunk.ID = vault.ChunkID(reply.Id)
			return chunk, pack.Sum(0, []pack.Chunk{chunk}) == reply.Sum
		}
	}
}

// serveSlice reads the whole chunk for each part. At the rate of a thin link, that costs little.
func (s *Service) serveSlice(ctx context.Context, _ *vault.Identity, request *SliceRequest) (*SliceReply, error) {
	refs, err := vault.ParseRefs(request.Ref)
	if err != nil || len(refs) != 1 {
		return nil, vault.Errorf(vault.Invalid, "a slice is of one chunk")
	}
	chunks, err := s.ReadCell(ctx, s.self.SiteID(), s.self.CellID(), refs, Background)
	if err != nil {
		return nil, err
	}
	rest := chunks[0].Sealed[min(int64(request.Offset), int64(len(chunks[0].Sealed))):]
	if int64(len(rest)) > int64(request.Length) {
		return &SliceReply{Part: rest[:request.Length]}, nil
	}
	return &SliceReply{Part: rest, Id: chunks[0].ID[:], Sum: pack.Sum(0, chunks)}, nil
}
