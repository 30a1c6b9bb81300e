package twin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// These are the steps of a legal hold that one site takes alone. See catalog/lone_holds.go.

// handOverGap is how often a leader that has lone holds looks whether it can end some.
const handOverGap = 500 * time.Millisecond

var mergeHoldsCall = wire.NewMethod[catalog.LoneHolds, catalog.LoneHolds]("twin.merge-holds", vault.RoleNode, wire.NeedsLeader)

// takeHoldCall gives another cell of this site a hold on sources.
var takeHoldCall = wire.NewMethod[catalog.LoneHold, api.BackupIDs]("twin.take-hold", vault.RoleNode, wire.NeedsLeader|wire.ForClient)

func (s *Service) registerLoneHolds() {
	on := s.config.Server
	api.TwinAway.Handle(on, func(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.AwayReply, error) {
		return &api.AwayReply{Away: s.twinStaysAway(ctx)}, nil // the twin may have come back just now
	})
	api.HoldAlone.Handle(on, s.serveHoldAlone)
	mergeHoldsCall.Handle(on, s.serveMergeHolds)
	takeHoldCall.Handle(on, s.serveTakeHold)
}

func (s *Service) serveHoldAlone(ctx context.Context, from *vault.Identity, request *api.LoneHoldRequest) (*api.LoneHoldReply, error) {
	if err := s.checkLoneHold(request); err != nil {
		return nil, err
	}
	date, err := s.TodayAlone(ctx)
	if err != nil {
		return nil, err
	}
	if len(request.Backup) > 0 {
		if refusal := view(s, func(r rsm.Reader) *catalog.Refusal {
			return refuseIfImportedAgain(r, catalog.GetBackup(r, vault.BackupID(request.Backup)))
		}); refusal != nil {
			return nil, refusal.Err()
		}
	}
	h := &catalog.LoneHold{
		Backup: request.Backup,
		Hold: &api.Hold{
			Name: request.Name, Reason: request.Reason, PlacedBy: from.Name, Placed: date, Sources: request.Sources, Distinct: s.HoldsAreDistinct(),
		},
	}
	if _, err := s.propose(ctx, &catalog.Command{Ticket: request.Ticket, Op: &catalog.Command_HoldAlone{HoldAlone: h}}); err != nil {
		return nil, err
	}
	reply := new(api.LoneHoldReply)
	// An earlier try may have placed it, under another date. It may even have been released since.
	if h.Hold = view(s, h.Standing); h.Hold != nil {
		if reply.InDoubt, err = s.enforceHold(ctx, h); err != nil {
			return nil, vault.Errorf(vault.Unknown, "the hold is recorded, and not yet in every cell: repeat the command to finish it: %v", err.Error())
		}
	}
	s.config.Log.View(func(r rsm.Reader) {
		all := catalog.GetHolds(r)
		if len(h.Backup) == 0 {
			reply.Holds = all.Holds
		} else if b := catalog.GetReadable(r, vault.BackupID(h.Backup)); b != nil {
			reply.Backup = all.Listing(b)
		}
	})
	return reply, nil
}

// HoldsAreDistinct reports whether the cluster's format level lets two holds of one name stand side by side.
func (s *Service) HoldsAreDistinct() bool { return s.config.Peers.Map().Level() >= vault.GuardLevel }

// checkOfficersHold refuses the names under which a hold on a backup would not be the officer's own.
func checkOfficersHold(name string) error {
	if name == api.ObjectHold {
		return vault.Errorf(vault.Invalid, "S3 keys can lift a hold named %q: choose another name", name)
	}
	return api.CheckNotReserved(name)
}

func (s *Service) checkLoneHold(request *api.LoneHoldRequest) error {
	if err := cmp.Or(request.Ticket.Check(), catalog.CheckName("hold", request.Name), catalog.CheckReason(request.Reason)); err != nil {
		return err
	}
	var id vault.BackupID // a hold on sources goes to cell 0
	var err error
	if len(request.Backup) > 0 {
		id, err = vault.ID16[vault.BackupID](request.Backup)
		err = cmp.Or(err, checkOfficersHold(request.Name))
	} else {
		err = cmp.Or(policy.CheckPatterns([]string{request.Sources}), catalog.CheckName("source", request.Sources), api.CheckNotReserved(request.Name))
	}
	if err == nil && id.Cell() != s.cell {
		return vault.Errorf(vault.Invalid, "that hold is for cell %d", id.Cell())
	}
	return err
}

// enforceHold returns once each cell of this site that a lone hold bears on has it, in its log and in its marks.
// It names the backups whose removals were under way.
func (s *Service) enforceHold(ctx context.Context, h *catalog.LoneHold) ([][]byte, error) {
	cells := []vault.CellID{s.cell}
	if len(h.Backup) == 0 {
		cells = s.config.Peers.Map().OpenCells()
	}
	inDoubt := make([][][]byte, len(cells))
	var all errgroup.Group
	for i, cell := range cells {
		all.Go(func() error {
			reply, err := takeHoldCall.Call(ctx, s.config.Peers.Cell(s.site, cell), h)
			inDoubt[i] = reply.GetIds()
			return err
		})
	}
	err := all.Wait()
	return slices.Concat(inDoubt...), err
}

func (s *Service) serveTakeHold(ctx context.Context, _ *vault.Identity, h *catalog.LoneHold) (*api.BackupIDs, error) {
	if _, err := s.propose(ctx, catalog.ToMergeHolds([]*catalog.LoneHold{h})); err != nil {
		return nil, err
	}
	if err := s.config.MarkHold(ctx, h); err != nil {
		return nil, err
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	ids := catalog.RemovalsUnderWay(state, h)
	return &api.BackupIDs{Ids: ids[:min(len(ids), api.MaxListPage)]}, nil
}

func (s *Service) serveMergeHolds(ctx context.Context, _ *vault.Identity, request *catalog.LoneHolds) (*catalog.LoneHolds, error) {
	raw, err := s.propose(ctx, catalog.ToMergeHolds(request.Holds))
	if err != nil {
		return nil, err
	}
	reply := new(catalog.LoneHolds)
	return reply, reply.UnmarshalVT(raw)
}

// copyLoneHolds gives the twin this cell's, and logs how far they have come there.
func (s *Service) copyLoneHolds(ctx context.Context) error {
	for own := range slices.Chunk(view(s, catalog.GetLoneHolds), catalog.HoldsPerCommand) {
		sent := &catalog.LoneHolds{Holds: own}
		before := sent.CloneVT()
		for _, h := range own {
			h.State = catalog.LoneState_COPIED
		}
		there, err := mergeHoldsCall.Call(ctx, s.twin(), sent)
		if err != nil {
			return twinFailed(err)
		}
		s.config.Log.View(func(r rsm.Reader) {
			for _, h := range there.Holds {
				if h.AwaitsOwnRecord(r, s.site) {
					h.State = catalog.LoneState_COPIED
				}
			}
		})
		if !proto.Equal(there, before) {
			if _, err := s.propose(ctx, catalog.ToMergeHolds(there.Holds)); err != nil {
				return err
			}
		}
	}
	return nil
}

// EndLoneHolds logs that ordinary holds have taken the place of these.
func (s *Service) EndLoneHolds(ctx context.Context, holds []*catalog.LoneHold) error {
	for some := range slices.Chunk(holds, catalog.HoldsPerCommand) {
		for _, h := range some {
			h.State = catalog.LoneState_ENDED
		}
		if _, err := s.propose(ctx, catalog.ToMergeHolds(some)); err != nil {
			return err
		}
	}
	return nil
}

// handOverHolds copies the lone holds, and makes ordinary ones of those on this home's backups.
func (l *leader) handOverHolds(ctx context.Context) (time.Duration, error) {
	if view(l.Service, catalog.GetAloneTotals).Holds == 0 {
		return restFor, nil
	}
	if l.TwinAway(ctx) {
		return 0, nil
	}
	if err := l.copyLoneHolds(ctx); err != nil {
		return 0, err
	}
	// One at a time for each backup, since it has one intent.
	due := map[vault.BackupID]*api.Hold{}
	for _, h := range view(l.Service, catalog.GetLoneHolds) {
		id, onSources := vault.ID16[vault.BackupID](h.Backup)
		if onSources == nil && id.Home() == l.site && view(l.Service, func(r rsm.Reader) bool { return catalog.Ended(r, id) }) {
			due[id] = h.Hold
		}
	}
	ids := slices.SortedFunc(maps.Keys(due), func(a, b vault.BackupID) int { return bytes.Compare(a[:], b[:]) })
	return 0, rsm.InParallel(ctx, site.CallTimeout, ids, func(ctx context.Context, id vault.BackupID) error {
		hold := due[id]
		refusal, err := l.Drive(ctx, id, &catalog.Intent{Action: catalog.Action_HOLD, Hold: hold, By: hold.PlacedBy, Date: hold.Placed})
		return cmp.Or(err, refusal.Err())
	})
}

// outage has the holds that stood on a backup when its release first found the twin away.
// Those that its client saw take their place, since they hold at whichever node the release is tried.
type outage struct {
	met      bool
	standing []*api.Hold
}

func (r request) noteOutage() {
	if !r.outage.met {
		r.config.Log.View(func(state rsm.Reader) {
			if b := catalog.GetBackup(state, r.id); b != nil {
				*r.outage = outage{true, catalog.GetHolds(state).Listing(b).Holds}
			}
		})
	}
}

// ErrUnseenRelease refuses, from level 4, a release that does not say which holds it means. It could be older than those that stand (R26).
var ErrUnseenRelease = vault.Errorf(vault.Unavailable,
	"nothing was released, since the request had not seen the hold: repeat it, with a client as new as the nodes")

func (r request) namesNoHold(in *catalog.Intent) bool {
	return in.Action == catalog.Action_RELEASE && r.ByOfficer && r.config.Peers.Map().Level() >= vault.LineLevel &&
		len(catalog.Namesakes(r.Seen, in.Hold)) == 0
}

// wasOvertaken reports whether a release would end a hold that has joined those of its name since the outage.
func (r request) wasOvertaken(in *catalog.Intent, b *catalog.Backup) bool {
	stood := catalog.Namesakes(r.outage.standing, in.Hold)
	if len(stood) == 0 {
		return false
	}
	return view(r.Service, func(state rsm.Reader) bool { return catalog.AnyUnseen(catalog.ReleasedBy(state, b, in), stood) })
}

// listHoldsToEnd gives a release the holds that it is to end. That must include all of its name which were acknowledged
// before it began, so it fails until those that either site took alone are in the backup's record.
func (r request) listHoldsToEnd(ctx context.Context, in *catalog.Intent) error {
	if _, err := r.probeTwin(ctx, &ProbeRequest{Quorum: true}); err != nil {
		r.noteOutage()
		return err
	}
	if err := r.config.Log.Barrier(ctx); err != nil {
		return err
	}
	return view(r.Service, func(state rsm.Reader) error {
		now := catalog.Advance(state, r.id, in.Request)
		if now.Step != catalog.StepIntend || now.Sequence != in.Sequence {
			return errors.New("another change to it came first")
		}
		seen, logged := catalog.HoldsSeen(state, now.Backup, in)
		if !logged && !now.Backup.Stuck() && catalog.GetHolds(state).HasLone(r.id, in.Hold.GetName()) {
			return errors.New("a hold of that name may be at one site only, and a release needs both")
		}
		if r.HoldsAreDistinct() {
			in.Ends = seen
		}
		return nil
	})
}

// endedLoneHolds returns those that the request ends if it releases a hold from a stuck parked backup.
// No ordinary hold would ever take their place.
func (r request) endedLoneHolds(in *catalog.Intent, b *catalog.Backup) []*catalog.LoneHold {
	if r.Intent.Action != catalog.Action_RELEASE || !b.Stuck() {
		return nil
	}
	return view(r.Service, func(state rsm.Reader) []*catalog.LoneHold {
		return catalog.EndedByRelease(state, r.id, in)
	})
}

// endAtTwin has the twin end those holds too, if the home has. After a failure the twin hears of it at its next handOverHolds.
func (r request) endAtTwin(ctx context.Context, holds []*catalog.LoneHold) error {
	if len(holds) == 0 {
		return nil
	}
	verdict := view(r.Service, func(state rsm.Reader) *catalog.Verdict { return catalog.GetVerdict(state, r.id, r.Intent.Request) })
	if verdict == nil || verdict.Refusal != nil {
		return nil
	}
	return pace.Retry(ctx, site.ElectionPatience, func() error {
		_, err := mergeHoldsCall.Call(ctx, r.twin(), &catalog.LoneHolds{Holds: holds})
		return err
	})
}
