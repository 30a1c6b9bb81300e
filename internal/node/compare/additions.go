package compare

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// countSinceAddition looks for files that were added lately, and have now taken the place of old ones (R30).
// After an edit of the job it looks in the donor's line, unless the new one leaves out more.
func (s *Service) countSinceAddition(ctx context.Context, n Newcomer, c *catalog.Comparison) {
	scope := s.scopeOf(n.Source, n.Line)
	if len(c.Donors) > 0 {
		if c.Last.Series != n.Line.Series || !c.Last.LeavesOutAll(n.Line.Filters) {
			return
		}
		scope = s.scopeOf(n.Source, c.Last.Line())
	}
	state, release := s.Log.Snapshot()
	c.Addition = c.FindAddition(state, scope, n.Size)
	release()
	if c.Addition == nil {
		return
	}
	if c.Addition.Learns = s.Peers.Map().Level() >= vault.ProofLevel; c.Addition.Before == nil {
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
