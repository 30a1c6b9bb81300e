package compare

import (
	"context"

	"github.com/lockvault/lockvault/internal/log/catalog"
)

// countSinceAddition looks for files that were added lately, and have now taken the place of old ones (R30).
func (s *Service) countSinceAddition(ctx context.Context, n Newcomer, scope catalog.Scope, c *catalog.Comparison) {
	state, release := s.Log.Snapshot()
	c.Addition = c.FindAddition(state, scope, n.Size)
	release()
	if c.Addition == nil || c.Addition.Before == nil {
		return
	}
	before, err := s.openWhole(ctx, c.Addition.Before)
	if err != nil {
		c.Addition.Before = nil
		return
	}
	s.locate(ctx, n)
	fresh, err := n.NewSince(ctx, before.tree)
	if c.Addition.New = catalog.Amount(fresh); err != nil {
		c.Addition.Before = nil
	}
}
