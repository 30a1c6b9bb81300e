package claim

import (
	"context"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/kv"
	"github.com/lockvault/lockvault/internal/packdir"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/vault"
)

// packsPerView keeps each View short.
const packsPerView = 256

// verdict is what this replica's state says of some refs.
type verdict struct {
	missed, condemned refset.Set
	// The replica may lag: it lacks a pack, or has not applied the epoch's cycle.
	unsure, behind bool
}

func (s *Service) answer(ctx context.Context, _ *vault.Identity, request *Request) (*Reply, error) {
	refs, epoch := refset.Set{}, vault.Cycle(request.Epoch)
	for _, encoded := range request.Refs {
		if err := refs.MergeEncoded(encoded); err != nil {
			return nil, err
		}
	}
	v := s.judge(refs, epoch)
	if v.unsure || v.behind {
		if err := s.log.Barrier(ctx); err != nil {
			return nil, err
		}
		if s.complete != nil {
			if err := s.complete(ctx, maps.Keys(refs)); err != nil {
				return nil, err
			}
		}
		v = s.judge(refs, epoch)
	}
	if v.behind {
		return nil, vault.Errorf(vault.Unavailable, "the cell has not applied cleanup cycle %d", epoch)
	}
	// Only the log can order a rescue against the sweep.
	for _, encoded := range v.condemned.EncodeParts(partBytes) {
		result, err := (&packdir.Command{Rescue: &packdir.Rescue{Refs: encoded}}).Propose(ctx, s.log)
		if err != nil {
			return nil, err
		}
		if err := v.missed.MergeEncoded(result.Missed); err != nil {
			return nil, err
		}
	}
	return &Reply{Missed: v.missed.Encode()}, nil
}

func (s *Service) judge(refs refset.Set, epoch vault.Cycle) verdict {
	v := verdict{missed: refset.Set{}, condemned: refset.Set{}}
	for ids := range slices.Chunk(slices.Collect(maps.Keys(refs)), packsPerView) {
		s.log.View(func(r kv.Reader) {
			// R10: a slot that is live before the epoch's cycle may be reclaimed under the upload.
			v.behind = v.behind || packdir.Cycle(r) < epoch
			for _, id := range ids {
				p := packdir.Get(r, id)
				v.unsure = v.unsure || p == nil
				missed, condemned := p.Classify(refs[id])
				if !missed.Empty() {
					v.missed[id] = missed
				}
				if !condemned.Empty() {
					v.condemned[id] = condemned
				}
			}
		})
	}
	return v
}
