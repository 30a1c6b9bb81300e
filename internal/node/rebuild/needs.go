package rebuild

import (
	"bytes"
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Each site reclaims by itself, so that the twin has a chunk does not make it needed. Only the catalogs can tell.

const (
	// reachBytes is about the most that one reply holds.
	reachBytes     = wire.MaxMessageBytes / 2
	catalogsAtOnce = 8
)

var reachCall = wire.NewMethod[ReachRequest, ReachReply]("rebuild.reach", vault.RoleNode, wire.Ordinary)

func serveReach(_ context.Context, state rsm.Reader, request *ReachRequest) (*ReachReply, error) {
	reached, reply := refset.Set{}, new(ReachReply)
	for _, generation := range catalog.Generations(state) {
		for _, refs := range catalog.Roots(state, generation.ID, 0) {
			if err := refset.Walk(refs, func(id vault.PackID, slots refset.Slots) {
				if bytes.Compare(id[:], request.First) >= 0 && bytes.Compare(id[:], request.Last) <= 0 {
					reached[id] = reached[id].Or(slots)
				}
			}); err != nil {
				return nil, err
			}
		}
	}
	for i, part := range reached.EncodeParts(reachBytes) {
		if i > 0 {
			reply.Next = part[1:][:idSize]
			break
		}
		reply.Refs = part
	}
	return reply, nil
}

// reached returns what backups reach of some packs, as far as keep leaves it. After an error there may be more.
func (s *Service) reached(ctx context.Context, first, last vault.PackID, keep func(refset.Set)) (refset.Set, error) {
	var (
		all errgroup.Group
		mu  sync.Mutex
	)
	all.SetLimit(catalogsAtOnce)
	found, here := refset.Set{}, s.Peers.Self().SiteID()
	for _, cell := range s.Peers.Map().OpenCells() {
		all.Go(func() error {
			for request := (&ReachRequest{First: first[:], Last: last[:]}); len(request.First) > 0; {
				reply, err := call(ctx, reachCall, s.Peers.Cell(here, cell), request)
				if err != nil { // its twin has the same backups
					reply, err = call(ctx, reachCall, s.Peers.Cell(here.Other(), cell), request)
				}
				if err != nil {
					return vault.Errorf(vault.Unavailable, "cell %d does not say what its backups need: %v", cell, err.Error())
				}
				if len(reply.Refs) == 0 {
					break
				}
				part, err := refset.Decode(reply.Refs)
				if err != nil {
					return err
				}
				keep(part)
				mu.Lock()
				found.Merge(part)
				mu.Unlock()
				request.First = reply.Next
			}
			return nil
		})
	}
	err := all.Wait()
	return found, err
}

// Reached returns those of some refs that backups reach. After an error there may be more.
func (s *Service) Reached(ctx context.Context, among refset.Set) (refset.Set, error) {
	ids := among.Packs()
	if len(ids) == 0 {
		return nil, nil
	}
	return s.reached(ctx, ids[0], ids[len(ids)-1], func(part refset.Set) { part.Subtract(part.Without(among)) })
}

// unkept returns the refs of this cell that backups reach, and that its directory does not keep.
func (s *Service) unkept(ctx context.Context) (refset.Set, error) {
	dropKept := func(refs refset.Set) {
		state, release := s.Log.Snapshot()
		defer release()
		for id := range refs {
			if p := packdir.Get(state, id); p != nil {
				refs.Subtract(refset.Set{id: p.KeptSlots()})
			}
		}
	}
	cell := s.Peers.Self().CellID()
	refs, err := s.reached(ctx, vault.NewPackID(cell, 0, 0), vault.NewPackID(cell+1, 0, 0), dropKept)
	if err == nil && len(refs) > 0 { // this replica may not have seen the newest packs
		err = s.Log.Barrier(ctx)
		dropKept(refs)
	}
	return refs, err
}

// needsNothing reports whether no backup lacks a key or a chunk that this cell has yet to copy. Such a cell is
// no unfinished copy, though it cannot finish comparing packs with a twin that is gone.
func (s *Service) needsNothing(ctx context.Context) bool {
	return s.Stage() != Stage_CLOSED && view(s, established) && len(s.keyless()) == 0 && s.keepsAllReached(ctx)
}

// keepsAllReached is false too if some catalog does not answer.
func (s *Service) keepsAllReached(ctx context.Context) bool {
	refs, err := s.unkept(ctx)
	return err == nil && len(refs) == 0
}

// accountForPacks follows the copying. What backups still lack then, the twin lacks too, and the directory must say so.
func (s *Service) accountForPacks(ctx context.Context) error {
	refs, err := s.unkept(ctx)
	if err != nil {
		return err
	}
	return inTurn(ctx, s, "parts of packs", refs.Packs(), pullsAtOnce, func(_ int, id vault.PackID) error {
		return s.packs.Account(ctx, id, refs[id])
	})
}

// NoteUnkept starts a backfill if backups reach slots that the cell does not keep, whatever the cause.
func (s *Service) NoteUnkept(ctx context.Context) error {
	if !s.Whole() {
		return nil
	}
	refs, err := s.unkept(ctx)
	if len(refs) == 0 {
		return err
	}
	return s.noteIncomplete(ctx)
}
