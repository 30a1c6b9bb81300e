package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// anyBackupCall names one of a source's backups in a cell, parked or not, if there is any.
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
