package twin

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// maxNamedHeldBack bounds the lines that a status gives to backups that are held back.
const maxNamedHeldBack = 20

var reinstateCall = wire.NewMethod[api.ReinstateRequest, api.Empty]("twin.reinstate", vault.RoleNode, wire.NeedsLeader)

// ReopenCases has a backup, which was removed at a date, count again for the erasure cases that may have closed without it.
type ReopenCases func(ctx context.Context, b *catalog.Backup, removed int64, by string) error

// serveReinstate tries this site, and then the other. Any try may be repeated.
func (s *Service) serveReinstate(ctx context.Context, from *vault.Identity, request *api.ReinstateRequest) (*api.Empty, error) {
	if err := catalog.CheckReason(request.Reason); err != nil {
		return nil, err
	} else if request.Reason == "" {
		return nil, vault.Errorf(vault.Invalid, "give a reason")
	}
	if _, err := s.probeTwin(ctx, &ProbeRequest{Quorum: true}); err != nil {
		return nil, vault.NoEffect(err)
	}
	if err := s.config.Admit(from); err != nil { // the probe has brought the twin's revocations (R26)
		return nil, err
	}
	request.By = from.Name
	reply, err := s.reinstate(ctx, from, request)
	if vault.KindOf(err) == vault.NotFound {
		return reinstateCall.Call(ctx, s.twin(), request)
	}
	return reply, err
}

// reinstate makes a backup that this site has held back live again, and returns once the twin has it too.
func (s *Service) reinstate(ctx context.Context, _ *vault.Identity, request *api.ReinstateRequest) (*api.Empty, error) {
	id, err := vault.ID16[vault.BackupID](request.Backup)
	if err != nil {
		return nil, err
	}
	if err := s.reopenCases(ctx, id, request.By); err != nil {
		return nil, err
	}
	if _, err := s.propose(ctx, catalog.ToReinstate(id, request.By, request.Reason, s.OwnDate())); err != nil {
		return nil, err
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	if catalog.GetBackup(state, id).GetReinstated() == 0 {
		return nil, vault.Errorf(vault.NotFound, "neither site has held back a removal of backup %s", id)
	}
	if _, err = s.relay(ctx, s.relays, catalog.ToAdopt(state, id)...); err == nil {
		err = s.config.Fetch(ctx, []vault.BackupID{id})
	}
	if err != nil {
		return nil, vault.Errorf(vault.Unknown, "backup %s is back at one site, and not yet at the other: %v", id, err.Error())
	}
	return &api.Empty{}, s.MarkProtections(ctx)
}

// reopenCases comes first, so that no case is ever closed over a backup that restores.
func (s *Service) reopenCases(ctx context.Context, id vault.BackupID, by string) error {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return vault.NoEffect(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	held := catalog.GetTombstone(state, id).GetHeldBack()
	if held == nil {
		return nil
	}
	return s.config.ReopenCases(ctx, held, catalog.RemovedNoSoonerThan(state, held), by)
}

var holdsBackCall = wire.NewMethod[Subject, api.Empty]("twin.holds-back", vault.RoleNode, wire.NeedsLeader)

// checkTwinKeepsNothing fails if the twin holds back a backup that this site has removed. One that is away cannot say.
func (s *Service) checkTwinKeepsNothing(ctx context.Context, id vault.BackupID) error {
	if s.config.Peers.Map().Level() < vault.GuardLevel || s.TwinAway(ctx) {
		return nil
	}
	_, err := holdsBackCall.Call(ctx, s.twin(), &Subject{Id: id[:]})
	return err
}

func (s *Service) serveHoldsBack(ctx context.Context, _ *vault.Identity, request *Subject) (*api.Empty, error) {
	id, err := vault.ID16[vault.BackupID](request.Id)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if view(s, func(r rsm.Reader) bool { return catalog.GetTombstone(r, id).GetHeldBack() != nil }) {
		return nil, vault.Errorf(vault.Unavailable, "the other site keeps backup %s, which it knows to be protected: see lockvault reinstate --help", id)
	}
	return new(api.Empty), nil
}

// reportHeldBack raises the alarm of the last guard (R13).
func reportHeldBack(state rsm.Reader, report *api.NodeReport) {
	for id := range catalog.HeldBack(state) {
		report.Cell.HeldBack++
		if report.Cell.HeldBack <= maxNamedHeldBack {
			report.Problems = append(report.Problems, fmt.Sprintf("Backup %s is held back. The other site has removed it, "+
				"although this one knows of a lock, a hold or a keep on it, or never accepted the removal: see lockvault reinstate --help.", id))
		}
	}
}
