package quota

import (
	"context"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ChargeParked is Charge for a backup that is to be parked. The quota is judged now, by what this site knows, and not
// again at the commit. So if both sites park backups of one source, each may fill what was left of it.
// The charge's allowance is the room for all of the source's parked backups.
func (s *Service) ChargeParked(ctx context.Context, b Backup) (*catalog.Charge, error) {
	limit := s.limitOf(b.Upload)
	if limit == 0 {
		return nil, nil
	}
	if err := s.checkCell(b.Upload); err != nil {
		return nil, err
	}
	beside, parked, err := s.usedBesideAccount(ctx, b.Source)
	if err != nil {
		return nil, err
	}
	charge, err := s.judge(ctx, b, limit, beside)
	if err == nil {
		charge.Allowance = &catalog.Allowance{Bytes: charge.Allowance.Bytes + parked + charge.RecordBytes() + charge.Added}
	}
	return charge, s.note(b.Source, limit, err)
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
