package repair

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	// A node reads all of its shards when it starts, and again after each scrubRest.
	scrubRest = 7 * 24 * time.Hour
)

var verifyMethod = wire.NewMethod[VerifyRequest, VerifyReply]("repair.verify", vault.RoleNode, wire.Ordinary)

// Verify returns the refs that this site cannot give back. It reads the packs' tables, and with
// readData every piece of the refs on all shards; nodes repair the damage that this finds.
// It also returns the refs that only Mend can put right: their bytes are known to be wrong, or their pieces disagree.
func (s *Service) Verify(ctx context.Context, refs refset.Set, readData bool) (lost, suspect refset.Set, err error) {
	return s.verify(ctx, refs, &VerifyRequest{ReadData: readData})
}

// LookUp is Verify by the directories alone, for a caller that leaves the shards to the scrub. It reads only the
// tables of packs that have had missing or spoilt slots, of which a record does not tell all.
func (s *Service) LookUp(ctx context.Context, refs refset.Set) (lost, suspect refset.Set, err error) {
	return s.verify(ctx, refs, &VerifyRequest{TrustDirectory: s.config.Peers.Map().Level() >= vault.LineLevel})
}

func (s *Service) verify(ctx context.Context, refs refset.Set, how *VerifyRequest) (lost, suspect refset.Set, err error) {
	var mu sync.Mutex
	lost, suspect = refset.Set{}, refset.Set{}
	strays, err := s.packs.InParts(ctx, refs, func(ctx context.Context, cell vault.CellID, part []byte) error {
		request := &VerifyRequest{Refs: part, ReadData: how.ReadData, TrustDirectory: how.TrustDirectory}
		reply, err := verifyMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), cell), request)
		if err != nil {
			return vault.Errorf(vault.Unavailable, "checking cell %d: %v", cell, err)
		}
		mu.Lock()
		defer mu.Unlock()
		return errors.Join(lost.MergeEncoded(reply.Lost), suspect.MergeEncoded(reply.Suspect))
	})
	if err != nil {
		return nil, nil, err
	}
	lost.Merge(strays)
	return lost, suspect, nil
}

func (s *Service) serveVerify(ctx context.Context, _ *vault.Identity, request *VerifyRequest) (*VerifyReply, error) {
	refs, err := refset.Decode(request.Refs)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if err := s.packs.Complete(ctx, maps.Keys(refs)); err != nil {
		return nil, err
	}
	depth, lost, suspect := shard.IDsOnly, refs.Clone(), refset.Set{}
	if request.ReadData {
		depth = shard.Everything
	}
	var known []*packdir.Pack
	for _, id := range refs.Packs() {
		switch p := s.packs.Record(id); {
		case p == nil:
		case request.TrustDirectory && !p.Ragged && p.LostSlots().Empty():
			lost.Subtract(refset.Set{id: p.KeptSlots()})
		default:
			known = append(known, p)
		}
	}
	var mu sync.Mutex
	err = inBatches(ctx, slices.Values(known), request.ReadData, func(records []*packdir.Pack) error {
		leave, err := s.packs.EnterBackground(ctx)
		if err != nil {
			return err
		}
		defer leave()
		wants := wantsOf(records, func(p *packdir.Pack) refset.Slots { return p.KeptSlots().And(refs[p.PackID()]) })
		if err := s.packs.Gather(ctx, wants, depth); err != nil {
			return err
		}
		sound, odd := refset.Set{}, refset.Set{}
		var off []*packdir.Pack
		for i, w := range wants {
			if miscounted(records[i], w) {
				off = append(off, records[i])
			}
			wrong := records[i].SpoiltSlots().And(w.Slots)
			w.Shards.List(func(slot uint16, _ vault.ChunkID, _ int) {
				if !wrong.Has(slot) {
					sound.Add(vault.Ref{Pack: w.Pack, Slot: slot})
				}
			})
			if request.ReadData {
				wrong = wrong.Or(w.Shards.Uneven())
			}
			if !wrong.Empty() {
				odd[w.Pack] = wrong
			}
		}
		s.warn(ctx, "counting the bytes of packs failed", s.recount(ctx, off))
		mu.Lock()
		defer mu.Unlock()
		lost.Subtract(sound)
		suspect.Merge(odd)
		return nil
	})
	return &VerifyReply{Lost: lost.Encode(), Suspect: suspect.Encode()}, err
}

func (s *Service) keepScrubbed(ctx context.Context) {
	for live := true; live; live = pace.Sleep(ctx, scrubRest) {
		s.warn(ctx, "scrubbing failed", s.store.Scrub(ctx, func(id vault.PackID) (needed refset.Slots) {
			if p := s.packs.Record(id); p.GetStripe() != nil {
				needed = p.NeededSlots()
			}
			return needed
		}))
	}
}
