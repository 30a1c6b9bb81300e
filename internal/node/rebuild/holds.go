package rebuild

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// Listings show the holds on sources that the catalog has, so it takes up those of its twin and of its map before it answers (R16).

// UseHolds completes the service. Call it before Run.
func (s *Service) UseHolds(log func(context.Context) error) { s.logHolds = log }

// copyHolds does not rely on the map: a cell is given a hold before it is acknowledged, and the map only afterwards.
func (s *Service) copyHolds(ctx context.Context, from *twinReader) error {
	if from.Holds.GetRevision() > view(s, catalog.GetSourceHolds).GetRevision() {
		command := catalog.ToSetSourceHolds(from.Holds.Revision, from.Holds.Holds, true)
		command.GetSourceHolds().TakenOver = from.Holds.TakenOver
		if err := s.adopt(ctx, []*catalog.Command{command}); err != nil {
			return err
		}
	}
	return s.logMapsHolds(ctx)
}

// logMapsHolds lets a cell serve whose map has holds that cannot be read. It then removes nothing.
func (s *Service) logMapsHolds(ctx context.Context) error {
	if err := s.logHolds(ctx); vault.KindOf(err) != vault.Damaged {
		return err
	}
	return nil
}
