package packs

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/shard"
)

const (
	verifyPartBytes = 64 << 10
	verifyParts     = 8 // at once

	// A node reads all of its shards when it starts, and again after each scrubRest.
	scrubRest = 7 * 24 * time.Hour
)

var verifyMethod = wire.NewMethod[VerifyRequest, VerifyReply]("packs.verify", vault.RoleNode)

// Verify returns the refs that this site cannot give back. It reads the packs' tables, and with
// readData every piece of the refs on all six shards; nodes repair the damage that this finds.
// It also returns the refs that only Mend can put right: their bytes are known to be wrong, or their pieces disagree.
func (s *Service) Verify(ctx context.Context, refs refset.Set, readData bool) (lost, doubted refset.Set, err error) {
	var mu sync.Mutex
	lost, doubted = refset.Set{}, refset.Set{}
	strays, err := s.inParts(ctx, refs, func(ctx context.Context, cell vault.CellID, part []byte) error {
		reply, err := verifyMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), cell), &VerifyRequest{Refs: part, ReadData: readData})
		if err != nil {
			return vault.Errorf(vault.Unavailable, "checking cell %d: %v", cell, err)
		}
		mu.Lock()
		defer mu.Unlock()
		return errors.Join(lost.MergeEncoded(reply.Lost), doubted.MergeEncoded(reply.Doubted))
	})
	if err != nil {
		return nil, nil, err
	}
	lost.Merge(strays)
	return lost, doubted, nil
}

// inParts gives ask each cell's refs in encoded parts, several at once. It returns the refs of cells that do not exist.
func (s *Service) inParts(ctx context.Context, refs refset.Set, ask func(context.Context, vault.CellID, []byte) error) (refset.Set, error) {
	byCell, strays := map[vault.CellID]refset.Set{}, refset.Set{}
	for id, slots := range refs {
		if int(id.Cell()) >= len(s.config.Peers.Map().Cells) {
			strays[id] = slices.Clone(slots)
			continue
		}
		if byCell[id.Cell()] == nil {
			byCell[id.Cell()] = refset.Set{}
		}
		byCell[id.Cell()][id] = slots
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(verifyParts)
	for cell, set := range byCell {
		for _, part := range set.EncodeParts(verifyPartBytes) {
			all.Go(func() error { return ask(ctx, cell, part) })
		}
	}
	return strays, all.Wait()
}

func (s *Service) serveVerify(ctx context.Context, _ *vault.Identity, request *VerifyRequest) (*VerifyReply, error) {
	refs, err := refset.Decode(request.Refs)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if err := s.Complete(ctx, maps.Keys(refs)); err != nil {
		return nil, err
	}
	depth, lost, doubted := shard.IDsOnly, refs.Clone(), refset.Set{}
	if request.ReadData {
		depth = shard.Everything
	}
	var known []*packdir.Pack
	for _, id := range refs.Packs() {
		if p := s.record(id); p != nil {
			known = append(known, p)
		}
	}
	var mu sync.Mutex
	err = inBatches(ctx, slices.Values(known), request.ReadData, func(packs []*packdir.Pack) error {
		leave, err := s.gate.enter(ctx, Background, mostCost)
		if err != nil {
			return err
		}
		defer leave()
		wants := wantsOf(packs, func(p *packdir.Pack) refset.Slots { return p.KeptSlots().And(refs[p.PackID()]) })
		if err := s.gather(ctx, wants, depth); err != nil {
			return err
		}
		sound, odd := refset.Set{}, refset.Set{}
		for i, w := range wants {
			wrong := packs[i].SpoiltSlots().And(w.Slots)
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
		mu.Lock()
		defer mu.Unlock()
		lost.Subtract(sound)
		doubted.Merge(odd)
		return nil
	})
	return &VerifyReply{Lost: lost.Encode(), Doubted: doubted.Encode()}, err
}

func (s *Service) keepScrubbed(ctx context.Context) {
	for live := true; live; live = retry.Sleep(ctx, scrubRest) {
		s.warn(ctx, "scrubbing failed", s.store.Scrub(ctx, func(id vault.PackID) (needed refset.Slots) {
			if p := s.record(id); p.GetStripe() != nil {
				needed, _ = s.waived.needed(p)
			}
			return needed
		}))
	}
}
