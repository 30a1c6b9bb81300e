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

// Verified is what a site has found of some refs.
type Verified struct {
	// Lost are those that it cannot give back.
	Lost refset.Set
	// Suspect are those that only Mend can put right: their bytes are known to be wrong, or their pieces disagree.
	Suspect refset.Set
	// Unheard are the nodes that were asked for shards, and did not answer. Their shards have not been checked.
	Unheard []uint32
}

// Inspect reads the packs' tables, and with readData every piece of the refs on all shards. Nodes repair the damage
// that this finds.
func (s *Service) Inspect(ctx context.Context, refs refset.Set, readData bool) (Verified, error) {
	return s.verify(ctx, refs, &VerifyRequest{ReadData: readData})
}

// Verify is Inspect for a caller that does not vouch for every shard.
func (s *Service) Verify(ctx context.Context, refs refset.Set, readData bool) (lost, suspect refset.Set, err error) {
	found, err := s.Inspect(ctx, refs, readData)
	return found.Lost, found.Suspect, err
}

// LookUp is Inspect by the directories alone, for a caller that leaves the shards to the scrub. It reads only the
// tables of packs that have had missing or spoilt slots, of which a record does not tell all.
func (s *Service) LookUp(ctx context.Context, refs refset.Set) (Verified, error) {
	return s.verify(ctx, refs, &VerifyRequest{TrustDirectory: s.config.Peers.Map().Level() >= vault.LineLevel})
}

func (s *Service) verify(ctx context.Context, refs refset.Set, how *VerifyRequest) (Verified, error) {
	var mu sync.Mutex
	found := Verified{Lost: refset.Set{}, Suspect: refset.Set{}}
	strays, err := s.packs.InParts(ctx, refs, func(ctx context.Context, cell vault.CellID, part []byte) error {
		request := &VerifyRequest{Refs: part, ReadData: how.ReadData, TrustDirectory: how.TrustDirectory}
		reply, err := verifyMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), cell), request)
		if err != nil {
			return vault.Errorf(vault.Unavailable, "checking cell %d: %v", cell, err)
		}
		mu.Lock()
		defer mu.Unlock()
		found.Unheard = append(found.Unheard, reply.Unheard...)
		return errors.Join(found.Lost.MergeEncoded(reply.Lost), found.Suspect.MergeEncoded(reply.Suspect))
	})
	if err != nil {
		return Verified{}, err
	}
	found.Lost.Merge(strays)
	return found, nil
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
	unheard := map[uint32]bool{}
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
		for _, w := range wants {
			for _, node := range w.Unheard {
				unheard[node] = true
			}
		}
		return nil
	})
	return &VerifyReply{Lost: lost.Encode(), Suspect: suspect.Encode(), Unheard: slices.Sorted(maps.Keys(unheard))}, err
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
