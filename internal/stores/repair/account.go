package repair

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var accountMethod = wire.NewMethod[VerifyRequest, Empty]("repair.account", vault.RoleNode, wire.Ordinary)

// Account is packs.Service.Account for refs in any of the site's cells.
func (s *Service) Account(ctx context.Context, reached refset.Set) error {
	_, err := s.packs.InParts(ctx, reached, func(ctx context.Context, cell vault.CellID, part []byte) error {
		if _, err := accountMethod.Call(ctx, s.config.Peers.Cell(s.self.SiteID(), cell), &VerifyRequest{Refs: part}); err != nil {
			return vault.Errorf(vault.Unavailable, "copying chunks that cell %d lacks: %v", cell, err)
		}
		return nil
	})
	return err
}

func (s *Service) serveAccount(ctx context.Context, _ *vault.Identity, request *VerifyRequest) (*Empty, error) {
	refs, err := refset.Decode(request.Refs)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	var all errgroup.Group
	all.SetLimit(batchWorkers)
	for id, slots := range refs {
		all.Go(func() error { return s.packs.Account(ctx, id, slots) })
	}
	return &Empty{}, all.Wait()
}
