package rebuild

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Each site reclaims by itself, so that the twin has a chunk does not make it needed. Only the catalogs can tell.

const (
	// reachBytes is about the most that one reply holds.
	reachBytes     = wire.MaxMessageBytes / 2
	catalogsAtOnce = 8
)

type reachMethod = wire.Method[ReachRequest, ReachReply]

var (
	reachCall = wire.NewMethod[ReachRequest, ReachReply]("rebuild.reach", vault.RoleNode, wire.Ordinary)
	// A cell that serves without its twin answers the other site only this one. It has reached its marks, so its answer
	// will do for a report, and for the replacement of a cell that is lost. Nothing is reclaimed by it.
	reachAloneCall = wire.NewMethod[ReachRequest, ReachReply]("rebuild.reach-alone", vault.RoleNode, wire.OnceJoined)
)

func (s *Service) serveReachAlone(ctx context.Context, state rsm.Reader, request *ReachRequest) (*ReachReply, error) {
	if s.Stage() == Stage_CLOSED {
		return nil, vault.Errorf(vault.Unavailable, "%s is catching up", s.Peers.Self().Name)
	}
	return s.serveReach(ctx, state, request)
}

func (s *Service) serveReach(ctx context.Context, state rsm.Reader, request *ReachRequest) (*ReachReply, error) {
	reached, reply := refset.Set{}, new(ReachReply)
	for refs := range rootsOf(state, s.Peers.Map().Policies, request.Urgency) {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		if err := refset.Walk(refs, func(id vault.PackID, slots refset.Slots) {
			if bytes.Compare(id[:], request.First) >= 0 && bytes.Compare(id[:], request.Last) <= 0 {
				reached[id] = reached[id].Or(slots)
			}
		}); err != nil {
			return nil, err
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
func (s *Service) reached(ctx context.Context, atTwin reachMethod, urgency Urgency, first, last vault.PackID, keep func(refset.Set)) (refset.Set, error) {
	var (
		all errgroup.Group
		mu  sync.Mutex
	)
	all.SetLimit(catalogsAtOnce)
	found, here := refset.Set{}, s.Peers.Self().SiteID()
	for _, cell := range s.Peers.Map().OpenCells() {
		all.Go(func() error {
			for request := (&ReachRequest{First: first[:], Last: last[:], Urgency: urgency}); len(request.First) > 0; {
				reply, err := callAtLength(ctx, reachCall, s.Peers.Cell(here, cell), request)
				if err != nil { // its twin has the same backups
					reply, err = callAtLength(ctx, atTwin, s.Peers.Cell(here.Other(), cell), request)
				}
				if err != nil {
					return vault.Errorf(vault.Unavailable, "cell %d says at neither site what its backups need: %v", cell, err.Error())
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
	return s.reached(ctx, reachCall, Urgency_ANY, ids[0], ids[len(ids)-1], func(part refset.Set) { part.Subtract(part.Without(among)) })
}

// unkept returns the refs of this cell that backups reach, and that its directory does not keep.
func (s *Service) unkept(ctx context.Context, atTwin reachMethod) (refset.Set, error) {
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
	refs, err := s.reached(ctx, atTwin, Urgency_ANY, vault.NewPackID(cell, 0, 0), vault.NewPackID(cell+1, 0, 0), dropKept)
	if err == nil && len(refs) > 0 { // this replica may not have seen the newest packs
		err = s.Log.Barrier(ctx)
		dropKept(refs)
	}
	return refs, err
}

// needsNothing reports whether no backup lacks a key or a chunk that this cell has yet to copy. Such a cell is
// no unfinished copy, though it cannot finish comparing packs with a twin that is gone.
func (s *Service) needsNothing(ctx context.Context) bool {
	return s.Stage() != Stage_CLOSED && view(s, established) && len(s.keyless()) == 0 &&
		s.checkKept(ctx, reachAloneCall) == nil
}

// checkKept fails as Damaged if the cell lacks slots that backups reach, and otherwise if some catalog does not answer.
func (s *Service) checkKept(ctx context.Context, atTwin reachMethod) error {
	refs, err := s.unkept(ctx, atTwin)
	if len(refs) > 0 {
		return vault.Errorf(vault.Damaged, "it lacks chunks of %s", human.Count(len(refs), "pack"))
	}
	return err
}

// finding is what a leader's checkKept has shown.
type finding struct {
	lack error
	// spareUntil is set if the cell lacks no key either. It is closed once the stage changes, as it does when the cell takes up records.
	spareUntil <-chan struct{}
}

// spare reports whether no backup needs what the cell has yet to copy.
func (f *finding) spare() bool {
	if f == nil || f.spareUntil == nil {
		return false
	}
	select {
	case <-f.spareUntil:
		return false
	default:
		return true
	}
}

// checkAlone runs on the leader of a cell that serves without its twin. Older disks may have passed its marks,
// while the backups in the site's other cells need newer packs.
func (s *Service) checkAlone(ctx context.Context, _ uint64) {
	defer s.foundAlone.Store(nil)
	for s.await(ctx, s.needsCheckAlone) {
		began, rest, changed := time.Now(), backfillPause, s.changed.Next()
		if err := s.checkKept(ctx, reachAloneCall); err == nil || vault.KindOf(err) == vault.Damaged {
			found := &finding{lack: err}
			if err == nil && view(s, established) && len(s.keyless()) == 0 {
				found.spareUntil = changed
			}
			s.foundAlone.Store(found)
			rest = searchEvery // a catalog may yet take up backups from its own twin
		}
		due := time.After(rest)
		if !pace.Sleep(ctx, max(backfillPause, needsRest*time.Since(began))) {
			return
		}
		select {
		case <-due:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) needsCheckAlone(stage Stage) bool {
	return stage == Stage_READING && (len(s.Peers.Map().Cells) > 1 || !view(s, s.complete))
}

// reportAlone keeps such a cell from passing for whole.
func (s *Service) reportAlone(report *api.NodeReport) {
	switch found := s.foundAlone.Load(); {
	case found == nil:
		report.Cell.Unchecked = true
	case found.lack != nil:
		report.Cell.NoteMissing(vault.PackShards)
		report.Problems = append(report.Problems, fmt.Sprintf("Its cell is on older disks than the backups: %v, which only its twin may have.", found.lack))
	}
}

// accountForPacks follows the copying. What backups still lack then, the twin lacks too, and the directory must say so.
func (s *Service) accountForPacks(ctx context.Context) error {
	refs, err := s.unkept(ctx, reachCall)
	if err != nil {
		return err
	}
	work := s.startCopying("parts of packs", len(refs))
	defer work.end()
	return inTurn(ctx, work, refs.Packs(), pullsAtOnce, func(_ int, id vault.PackID) error {
		return s.packs.Account(ctx, id, refs[id])
	})
}

// NoteUnkept starts a backfill if backups reach slots that the cell does not keep, whatever the cause.
func (s *Service) NoteUnkept(ctx context.Context) error {
	if !s.Whole() {
		return nil
	}
	refs, err := s.unkept(ctx, reachCall)
	if len(refs) == 0 {
		return err
	}
	return s.noteIncomplete(ctx)
}
