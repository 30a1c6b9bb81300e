package pace

import (
	"context"
	"sync/atomic"
)

// Progress tells a watcher whether the work under a context gets anywhere. The zero value is ready.
type Progress struct {
	advanced atomic.Bool
	queued   atomic.Int32
}

type progressKey struct{}

// WithProgress returns a context whose work reports to p. With nil it reports to nobody.
func WithProgress(ctx context.Context, p *Progress) context.Context {
	return context.WithValue(ctx, progressKey{}, p)
}

func progressOf(ctx context.Context) *Progress {
	p, _ := ctx.Value(progressKey{}).(*Progress)
	return p
}

// Advance notes that a step of the work has succeeded.
func Advance(ctx context.Context) {
	if p := progressOf(ctx); p != nil {
		p.advanced.Store(true)
	}
}

// Queue notes that the work waits behind other work, which has limits of its own, until done is called.
func Queue(ctx context.Context) (done func()) {
	p := progressOf(ctx)
	if p == nil {
		return func() {}
	}
	p.queued.Add(1)
	return func() {
		p.advanced.Store(true)
		p.queued.Add(-1)
	}
}

// Look reports whether the work has advanced since the last look, and whether it is in a queue.
func (p *Progress) Look() (advanced, queued bool) {
	queued = p.queued.Load() > 0
	return p.advanced.Swap(false), queued
}
