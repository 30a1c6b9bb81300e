package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// aheadTimeout bounds the flush and the races of a Put that has been answered already.
const aheadTimeout = time.Minute

// aheadRefs are those that a Put has given out before they were durable. They are
// not granted, so no commit can use them unless this ends well.
type aheadRefs struct {
	done      chan struct{}
	refs      refset.Set // nil unless they hold
	liveAfter vault.Cycles
}

// putAhead answers a Put at once, and leaves it to the commit to wait for its chunks.
func (g *Gateway) putAhead(ctx context.Context, u *upload, chunks []pack.Chunk, request *api.PutRequest) (reply *api.PutReply, err error) {
	reply = &api.PutReply{}
	ids := chunkIDs(chunks)
	var found []vault.Ref
	if request.Unasked {
		if found, reply.Grant, err = g.find(ctx, u, ids); err != nil {
			return nil, err
		}
	}
	for i := len(found) - 1; i >= 0; i-- {
		if !found[i].IsZero() {
			chunks, ids, reply.Found = slices.Delete(chunks, i, i+1), slices.Delete(ids, i, i+1), append(reply.Found, uint32(i))
		}
	}
	pending, err := g.Packs.Append(chunks)
	if err != nil {
		return nil, harmless(err)
	}
	g.settleLater(u, ids, pending)
	refs := slices.Clone(pending.Refs)
	for _, at := range slices.Backward(reply.Found) {
		refs = slices.Insert(refs, int(at), found[at])
	}
	reply.Refs = vault.AppendRefs(nil, refs)
	return reply, nil
}

func (g *Gateway) settleLater(u *upload, ids []vault.ChunkID, pending *packs.Pending) {
	ahead := &aheadRefs{done: make(chan struct{})}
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
