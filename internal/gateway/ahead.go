package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/packs"
	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/vault"
)

// aheadTimeout bounds the flush and the races of a Put that has been answered already.
const aheadTimeout = time.Minute

// putAhead is a Put whose refs were given out before they were durable. They are
// not granted, so no commit can use them unless this ends well.
type putAhead struct {
	done      chan struct{}
	refs      refset.Set // nil unless they hold
	liveAfter vault.Cycles
}

func (g *Gateway) settleLater(u *upload, ids []vault.ChunkID, pending *packs.Pending) {
	ahead := &putAhead{done: make(chan struct{})}
	u.ahead.Store(ahead)
	go func() {
		defer close(ahead.done)
		ctx, cancel := context.WithTimeout(context.Background(), aheadTimeout)
		defer cancel()
		if refs, liveAfter, err := g.settle(ctx, u, ids, pending); err == nil && slices.Equal(refs, pending.Refs) {
			ahead.refs, ahead.liveAfter = refset.Of(refs...), liveAfter
		}
	}()
}

// awaitAhead adds to the upload's rights the refs that it was given ahead.
func (u *upload) awaitAhead(ctx context.Context, r *Rights, epochs vault.Cycles) error {
	ahead := u.ahead.Load()
	if ahead != nil {
		select {
		case <-ahead.done:
		case <-ctx.Done():
			return vault.Errorf(vault.Unavailable, "upload %s: %w", u.id, context.Cause(ctx))
		}
	}
	switch {
	case ahead == nil || ahead.refs == nil:
		return vault.Errorf(vault.Stale, "upload %s: the refs that it was given ahead do not hold", u.id)
	case ahead.liveAfter.AtLeast(epochs):
		r.held.Merge(ahead.refs)
	default:
		r.stale.Merge(ahead.refs)
	}
	return nil
}
