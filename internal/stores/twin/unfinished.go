package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var erasingCall = wire.NewMethod[api.ErasingRequest, api.BackupIDs]("twin.erasing", vault.RoleNode, wire.NeedsLeader)

// serveErasing asks the twin too, since only a backup's home knows whether both sites have finished (R15).
func (s *Service) serveErasing(ctx context.Context, from *vault.Identity, request *api.ErasingRequest) (*api.BackupIDs, error) {
	here, err := s.serveErasingHere(ctx, from, request)
	if err != nil {
		return nil, err
	}
	there, err := erasingCall.Call(ctx, s.twin(), request)
	if err != nil {
		return nil, vault.NoEffect(twinFailed(err))
	}
	return &api.BackupIDs{Ids: append(here.Ids, there.Ids...)}, nil
}

func (s *Service) serveErasingHere(ctx context.Context, _ *vault.Identity, request *api.ErasingRequest) (*api.BackupIDs, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	state, release := s.config.Log.Snapshot()
	defer release()
	ids := catalog.UnfinishedErasures(state, request.Source)
	return &api.BackupIDs{Ids: ids[:min(len(ids), api.MaxListPage)]}, nil
}
