package repair

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

var mendMethod = wire.NewMethod[MendRequest, Empty]("repair.mend", vault.RoleNode, wire.Ordinary)

// Mend gives all shards at this site the bytes of whichever site's copy of each chunk opens. A
// chunk that it cannot put right is logged as spoilt, which keeps backups from claiming it. No
// bytes are given up except for ones that open. It returns the chunks that this site still cannot give,
// and apart from them the misnamed: slots that hold another chunk than the pointer's key names.
func (s *Service) Mend(ctx context.Context, pointers []vault.Pointer, opens func(*vault.Pointer, []byte) bool) (bad, misnamed refset.Set, err error) {
	return s.mend(ctx, pointers, opens, false)
}

// MendNodes is Mend for a tree's own nodes. A commit opened those with these keys, so even a root, which is stored
// without a name, is spoilt if it does not open. A file's key for such a slot is only its client's word.
func (s *Service) MendNodes(ctx context.Context, pointers []vault.Pointer, opens func(*vault.Pointer, []byte) bool) (bad, misnamed refset.Set, err error) {
	return s.mend(ctx, pointers, opens, true)
}

func (s *Service) mend(
	ctx context.Context, pointers []vault.Pointer, opens func(*vault.Pointer, []byte) bool, proven bool,
) (bad, misnamed refset.Set, err error) {
	byPack := map[vault.PackID][]vault.Pointer{}
	bad, misnamed = refset.Set{}, refset.Set{}
	for _, p := range pointers {
		if int(p.Ref.Pack.Cell()) >= len(s.config.Peers.Map().Cells) {
			bad.Add(p.Ref)
			continue
		}
		byPack[p.Ref.Pack] = append(byPack[p.Ref.Pack], p)
	}
	for id, own := range byPack {
		slices.SortFunc(own, func(a, b vault.Pointer) int { return a.Ref.Compare(b.Ref) })
		own = slices.CompactFunc(own, func(a, b vault.Pointer) bool { return a.Ref == b.Ref })
		left, err := s.mendPack(ctx, id, own, opens, proven, misnamed)
		if err != nil {
			return nil, nil, err
		}
		if !left.Empty() {
			bad[id] = left
		}
	}
	return bad, misnamed, nil
}

func (s *Service) mendPack(
	ctx context.Context, id vault.PackID, pointers []vault.Pointer, opens func(*vault.Pointer, []byte) bool, proven bool, misnamed refset.Set,
) (bad refset.Slots, err error) {
	refs, here := make([]vault.Ref, len(pointers)), s.self.SiteID()
	for i := range pointers {
		refs[i] = pointers[i].Ref
	}
	ours, err := s.packs.ReadCell(ctx, here, id.Cell(), refs, packs.Background)
	if err != nil {
		return nil, err
	}
	theirs, err := s.packs.ReadCell(ctx, here.Other(), id.Cell(), refs, packs.Background)
	if err != nil {
		theirs = make([]pack.Chunk, len(refs)) // the next check asks again
	}
	var (
		mended, wrong refset.Slots
		chunks        []pack.Chunk
	)
	for i := range pointers {
		p, right := &pointers[i], ours[i]
		sound := opens(p, right.Sealed)
		if !sound {
			right = theirs[i]
		}
		if sound || opens(p, right.Sealed) {
			mended, chunks = mended.With(p.Ref.Slot), append(chunks, right)
		}
		switch name := ours[i].ID; {
		case sound:
		case ours[i].Sealed == nil:
			bad = bad.With(p.Ref.Slot)
		case name == p.Key.ID() || proven && name == vault.ChunkID{} || mended.Has(p.Ref.Slot):
			bad, wrong = bad.With(p.Ref.Slot), wrong.With(p.Ref.Slot)
		default: // a tree that names another chunk's slot must not spoil it for those that share it
			misnamed.Add(p.Ref)
		}
	}
	cell := s.config.Peers.Cell(here, id.Cell())
	if len(chunks) > 0 {
		request := &MendRequest{Pack: id[:], Slots: mended.Append(nil), Sum: pack.Sum(0, chunks)}
		request.Ids, request.Sealed = packs.Flatten(chunks)
		_, err := mendMethod.Call(ctx, cell, request)
		if s.warn(ctx, "replacing wrong bytes failed", err); err == nil {
			bad, wrong = bad.AndNot(mended), wrong.AndNot(mended)
		} else if absent := slices.Clone(bad).AndNot(wrong).And(mended); !absent.Empty() {
			return nil, vault.Errorf(vault.Unavailable, "pack %s is being repaired from the other site", id)
		}
	}
	if !wrong.Empty() {
		if _, err := mendMethod.Call(ctx, cell, &MendRequest{Pack: id[:], Slots: wrong.Append(nil)}); err != nil {
			return nil, vault.Errorf(vault.Unavailable, "recording wrong bytes in pack %s: %v", id, err)
		}
	}
	return bad, nil
}

func (s *Service) serveMend(ctx context.Context, _ *vault.Identity, request *MendRequest) (*Empty, error) {
	id, err := vault.ID16[vault.PackID](request.Pack)
	if err != nil {
		return nil, err
	}
	slots, _, err := refset.Slots(nil).Read(request.Slots)
	if err != nil {
		return nil, err
	}
	if len(request.Sealed) > 0 {
		if err := s.patch(ctx, id, slots, request); err != nil {
			return nil, err
		}
	}
	mark := &packdir.MarkSpoilt{Pack: id[:], Slots: request.Slots, Mended: len(request.Sealed) > 0}
	s.config.Logger.Warn("a pack had wrong bytes under good checksums", "pack", id.String(), "chunks", slots.Len(), "mended", mark.Mended)
	_, err = (&packdir.Command{MarkSpoilt: mark}).Propose(ctx, s.config.Log)
	return &Empty{}, err
}

func (s *Service) patch(ctx context.Context, id vault.PackID, slots refset.Slots, request *MendRequest) error {
	chunks, _, err := packs.Unflatten(request.Ids, request.Sealed)
	if err != nil || len(chunks) != slots.Len() {
		return vault.Errorf(vault.Invalid, "mending pack %s: malformed request", id)
	}
	// An entry that changes nothing makes the patched shards begin after the wrong ones, so a restart prefers them.
	if _, err := (&packdir.Command{MarkSpoilt: &packdir.MarkSpoilt{Pack: id[:]}}).Propose(ctx, s.config.Log); err != nil {
		return err
	}
	var p, stored *packdir.Pack
	begun := s.config.Log.Applied()
	s.config.Log.View(func(r rsm.Reader) { p = packdir.Get(r, id); stored = packdir.Locate(r, p) })
	if p.GetPlace() != nil {
		slots = p.Place.Inward(slots)
	}
	if p == nil || slots.Len() != len(chunks) {
		return vault.Errorf(vault.NotFound, "pack %s is not at this site, or not all of it", id)
	}
	patches, sum := stored.Stripe.Geometry().SplitAndSum(nil, stored.PackID(), slots, chunks)
	if sum != request.Sum {
		return vault.Errorf(vault.Failed, "mending pack %s: the chunks changed in memory after they were checked", id)
	}
	return s.packs.Cell().Patch(ctx, stored.Stripe.Nodes, patches, begun)
}
