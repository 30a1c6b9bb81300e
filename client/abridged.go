package client

import (
	"context"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Abridgement says which backups ListAbridged may leave out.
type Abridgement struct {
	// Before is the date from which all are listed.
	Before time.Time
	// LocksAfter is the date from which a lock's end is no reason to list its backup.
	LocksAfter time.Time
	// Unlisted is told of those that are not listed, perhaps several times for one source. The listing waits for it.
	Unlisted func(Unlisted)
}

// Unlisted counts some of a source's backups. Locked counts those whose locks last past LocksAfter, and the others' locks are over.
type Unlisted struct {
	Source                        string
	Backups, Locked, LogicalBytes uint64
}

// ListAbridged is List of all sources for a summary, at a cost that does not grow with the years that they are kept for.
// Of each line's old backups it gives the first, the last two, those with extreme dates, and any that is held, damaged, unconfirmed
// or near the end of its lock. Those come first, source by source. Below format level 4 it leaves nothing out.
func (c *Client) ListAbridged(ctx context.Context, a Abridgement) (results iter.Seq2[*Listing, error]) {
	defer giveKinds(&results)
	if c.cluster.Map().Level() < vault.LineLevel {
		return c.list(ctx, new(api.ListRequest))
	}
	asked := &api.Abridgement{Before: max(a.Before.UnixMilli(), 1), LocksAfter: a.LocksAfter.UnixMilli()}
	return func(yield func(*Listing, error) bool) {
		old := c.merge(ctx, &api.ListRequest{Abridged: asked}, c.page)
		for _, part := range []iter.Seq2[*Listing, error]{old, c.list(ctx, &api.ListRequest{After: asked.LastPosition()})} {
			for l, err := range part {
				if err == nil {
					for _, left := range choose.SwapLeftOut(l, nil) {
						a.Unlisted(Unlisted{left.Source, left.Backups, left.Locked, left.LogicalBytes})
					}
				}
				if !yield(l, err) || err != nil {
					return
				}
			}
		}
	}
}
