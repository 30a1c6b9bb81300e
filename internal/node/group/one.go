package group

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// OneCrossing is a cluster in which the decision follows the pack over the link without waiting for its answer.
// It takes for granted that the twin refuses nothing, and that no claim or race is lost.
type OneCrossing interface {
	// Ticket draws the twin's wraps, and returns the call that stores their shards there.
	Ticket(ctx context.Context, open *catalog.Command, ids []vault.BackupID, keys []vault.BackupKey) ([]*catalog.Wrap, func() error)
	// StoreFirst closes here once the pack is durable at this site.
	StoreFirst(id vault.PackID, chunks []pack.Chunk, here chan struct{}) error
}

func (g *Group) storeAndGoOn(ctx context.Context, one OneCrossing, l *layout, ids []vault.BackupID, keys []vault.BackupKey) error {
	var far errgroup.Group
	var wraps [vault.Sites][]*catalog.Wrap
	var join func() error
	var err error
	home, here := g.id.Home(), make(chan struct{})
	far.Go(func() error { return one.StoreFirst(l.id, l.chunks, here) })
	far.Go(func() error { g.cluster.Publish(ctx, l.ids, l.refs, l.stale); return nil })
	far.Go(func() error { g.claim(ctx, l.found, g.cluster.Epochs()); return nil })
	g.cluster.Together(
		func() { wraps[home.Other()], join = one.Ticket(ctx, g.opening(), ids, keys); far.Go(join) },
		func() { wraps[home], err = g.cluster.Wrap(ctx, g.id, ids, keys) },
	)
	<-here
	for i, p := range g.going {
		p.wraps = [vault.Sites]*catalog.Wrap{wraps[0][i], wraps[1][i]}
	}
	g.far = far.Wait
	return cmp.Or(err, ctx.Err())
}
