package quota

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// drainPatience is how long the twin waits for its own commits of the source, which take one trip across the link.
const drainPatience = time.Second

var reserveCall = wire.NewMethod[catalog.Command, api.Empty]("quota.reserve", vault.RoleNode, wire.NeedsLeader)

// Reserve returns once the twin holds back its commits of the source, and this replica lists all its earlier ones.
func (s *Service) Reserve(ctx context.Context, upload vault.BackupID, source string) error {
	if _, err := reserveCall.Call(ctx, site.Twin(s.config.Peers), catalog.ToReserve(upload, source)); err != nil {
		return vault.NoEffect(err)
	}
	return s.config.Log.Barrier(ctx)
}

func (s *Service) serveReserve(ctx context.Context, _ *vault.Identity, command *catalog.Command) (*api.Empty, error) {
	source := command.GetReserve()
	if err := catalog.CheckName("source", source); err != nil {
		return nil, err
	}
	if _, err := s.config.Log.Propose(ctx, rsm.Catalog, command.Encode()); err != nil {
		return nil, err
	}
	return &api.Empty{}, pace.Retry(ctx, drainPatience, func() error {
		state, release := s.config.Log.Snapshot()
		defer release()
		if catalog.Committing(state, source) {
			return vault.Errorf(vault.Busy, "the other site is committing a backup of %q", source)
		}
		return nil
	})
}
