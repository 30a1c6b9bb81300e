package quota

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ChargeParked is Charge for a backup that is to be parked. The quota is judged now, by what this site knows, and not
// again at the commit. So if both sites park backups of one source, each may fill what was left of it.
// The charge's allowance is the room for all of the source's parked backups.
func (s *Service) ChargeParked(ctx context.Context, b Backup) (*catalog.Charge, error) {
	return s.chargeWithin(ctx, b, func(limit uint64) (*catalog.Charge, error) { return s.chargeParked(ctx, b, limit) })
}

func (s *Service) chargeParked(ctx context.Context, b Backup, limit uint64) (*catalog.Charge, error) {
	beside, parked, err := s.usedBesideAccount(ctx, b.Source)
	if err != nil {
		return nil, err
	}
	charge, err := s.judge(ctx, b, limit, beside)
	if err == nil {
		charge.Allowance = &catalog.Allowance{Bytes: charge.Allowance.Bytes + parked + charge.RecordBytes() + charge.Added}
	}
	return charge, err
}

// usedBesideAccount returns what a source uses in other cells and in parked backups, and the second by itself.
func (s *Service) usedBesideAccount(ctx context.Context, source string) (all *api.Usage, parked uint64, _ error) {
	elsewhere, err := s.usedElsewhere(ctx, source)
	if err != nil {
		return nil, 0, err
	}
	s.config.Log.View(func(r rsm.Reader) { parked = catalog.ParkedBytes(r, source) })
	return &api.Usage{Backups: elsewhere.Backups, Bytes: elsewhere.Bytes + parked}, parked, nil
}

// usedAtBothSites is usedBesideAccount with the twin's parked backups too.
func (s *Service) usedAtBothSites(ctx context.Context, source string) (all *api.Usage, parked uint64, _ error) {
	all, here, err := s.usedBesideAccount(ctx, source)
	if err != nil {
		return nil, 0, err
	}
	there, err := s.parkedAtTwin(ctx, source)
	all.Bytes += there
	return all, here + there, err
}

var parkedCall = wire.NewMethod[api.UsageRequest, api.Usage]("quota.parked", vault.RoleNode, wire.NeedsLeader)

// parkedAtTwin returns what the source's parked backups use there. This replica then has all that the twin has committed instead.
func (s *Service) parkedAtTwin(ctx context.Context, source string) (uint64, error) {
	if some, err := s.config.TwinHasParked(ctx); err != nil || !some {
		return 0, err
	}
	used, err := parkedCall.Call(ctx, site.Twin(s.config.Peers), &api.UsageRequest{Source: source})
	if err != nil {
		return 0, vault.NoEffect(err)
	}
	return used.Bytes, s.config.Log.Barrier(ctx)
}

func (s *Service) serveParked(ctx context.Context, _ *vault.Identity, request *api.UsageRequest) (*api.Usage, error) {
	used, err := new(api.Usage), s.config.Log.Barrier(ctx)
	s.config.Log.View(func(r rsm.Reader) { used.Bytes = catalog.ParkedBytes(r, request.Source) })
	return used, err
}
