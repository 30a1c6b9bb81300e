package twin

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// anyBackupCall names one of a source's backups in a cell, parked or not, if there is any. With Begun, a running one counts too.
var anyBackupCall = wire.NewMethod[api.ListRequest, Subject]("twin.any-backup", vault.RoleNode, wire.NeedsLeader)

// HasBackups reports whether a credential for a source could read anything. Only the site that has parked a backup
// knows of it, so it takes both to say no.
func (s *Service) HasBackups(ctx context.Context, source string) (_ bool, failure error) {
	for _, at := range []vault.Site{s.site, s.site.Other()} {
		for _, cell := range s.config.Peers.Map().MayHaveHeld(source) {
			has, err := s.hasBackupsIn(ctx, s.config.Peers.Cell(at, cell), source)
			if err != nil {
				failure = vault.NoEffect(err)
			} else if has {
				return true, nil
			}
		}
	}
	return false, failure
}

// hasBackupsIn cannot ask about parked backups below level 3.
func (s *Service) hasBackupsIn(ctx context.Context, cell wire.Caller, source string) (bool, error) {
	request := &api.ListRequest{Source: source}
	if s.config.Peers.Map().Level() < vault.GuardLevel {
		newest, err := precedentCall.Call(ctx, cell, request)
		return newest.GetOrder() != 0, err
	}
	found, err := anyBackupCall.Call(ctx, cell, request)
	return len(found.GetId()) > 0, err
}

func (s *Service) serveAnyBackup(ctx context.Context, _ *vault.Identity, request *api.ListRequest) (*Subject, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	if request.Begun { // first, so that one which ends meanwhile is not missed
		if running := s.runningBackup(request.Source); running != nil {
			return &Subject{Id: running.Id}, nil
		}
	}
	return view(s, func(r rsm.Reader) *Subject {
		if parked := catalog.ParkedOf(r, request.Source, nil); len(parked) > 0 {
			return &Subject{Id: parked[0][:]}
		}
		for id := range catalog.HeldBack(r) { // it can be read once it is reinstated
			if catalog.Kept(r, id).GetSource() == request.Source {
				return &Subject{Id: id[:]}
			}
		}
		return &Subject{Id: catalog.Newest(r, request.Source).GetId()}
	}), nil
}

func (s *Service) runningBackup(source string) *catalog.Upload {
	state, release := s.config.Log.Snapshot()
	defer release()
	for u := range catalog.Uploads(state) {
		if u.KeepsSource && u.Source == source {
			return u
		}
	}
	return nil
}

// BegunIn reports whether a source belongs to a cell, as it does from the moment that its first backup begins there.
// It takes both sites to say no without an error. Below level 3 it cannot ask, and says no.
func (s *Service) BegunIn(ctx context.Context, cell vault.CellID, source string) (bool, error) {
	if s.config.Peers.Map().Level() < vault.GuardLevel {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	var (
		asking errgroup.Group
		begun  atomic.Bool
	)
	for at := range vault.Site(vault.Sites) {
		asking.Go(func() error {
			if at != s.site && s.TwinAway(ctx) {
				return vault.Errorf(vault.Unavailable, "the other site cannot be asked about source %q", source)
			}
			found, err := anyBackupCall.Call(ctx, s.config.Peers.Cell(at, cell), &api.ListRequest{Source: source, Begun: true})
			if len(found.GetId()) > 0 {
				begun.Store(true)
				cancel()
			}
			return err
		})
	}
	if err := asking.Wait(); !begun.Load() {
		return false, err
	}
	return true, nil
}
