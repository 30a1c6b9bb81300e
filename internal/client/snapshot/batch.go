package snapshot

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// GroupBatches is how many batches are fetched together. An aged backup's neighbouring
// chunks lie in the packs of many nights, and each pack is read once for a group.
const GroupBatches = 8

// A batch is one worker's job. It ends at any of these.
const (
	batchBytes  = 2 << 20 // plain, holes apart
	batchParts  = 256
	batchChunks = api.MaxBatchChunks
)

// Part is a stretch of one item's content. An item without content is one empty part.
type Part[T any] struct {
	Item    T
	Offset  int64
	Extents []tree.Extent
	Last    bool
	// Lost, in a last part, says why the rest of the content cannot even be listed.
	Lost error
}

// Batch is some parts, in order.
type Batch[T any] struct {
	Parts []Part[T]
	Bytes int64 // plain, holes apart
	group *group[T]
}

type group[T any] struct {
	snapshot *Snapshot
	batches  []*Batch[T]
	fetching sync.Once
	chunks   *fetch.Batch
	err      error
	users    atomic.Int32 // batches that are not done
}

// Batcher gathers the contents of small files, and cuts those of large ones, into batches.
type Batcher[T any] struct {
	// Singly keeps each batch in a group of its own, so its extents may be changed until its Fetch.
	Singly bool

	snapshot *Snapshot
	handle   func(*Batch[T]) error
	limit    int64

	ended  []*Batch[T]
	parts  []Part[T]
	bytes  int64
	chunks int
}

// NewBatcher returns a batcher that gives each batch to handle, which may keep it.
func NewBatcher[T any](s *Snapshot, handle func(*Batch[T]) error) *Batcher[T] {
	return &Batcher[T]{snapshot: s, handle: handle, limit: int64(min(batchBytes, s.chunks.Throttle.Step()))}
}

// Extents yields a content's chunks and holes in order, or stops with an error.
func (s *Snapshot) Extents(ctx context.Context, content tree.Content) iter.Seq2[tree.Extent, error] {
	return content.All(ctx, s.chunks.Tree)
}

// Add appends an item.
func (b *Batcher[T]) Add(ctx context.Context, item T, content tree.Content) error {
	part, end := Part[T]{Item: item}, int64(0)
	for extent, err := range b.snapshot.Extents(ctx, content) {
		if vault.KindOf(err) == vault.Damaged {
			part.Lost = err
			break
		}
		if err == nil && b.full() {
			b.parts = append(b.parts, part)
			part, err = Part[T]{Item: item, Offset: end}, b.endBatch(false)
		}
		if err != nil {
			return err
		}
		part.Extents = append(part.Extents, extent)
		end += extent.Length
		b.bytes += int64(extent.Size)
		b.chunks++
	}
	part.Last = true
	if b.parts = append(b.parts, part); b.full() {
		return b.endBatch(false)
	}
	return nil
}

func (b *Batcher[T]) full() bool {
	return b.bytes >= b.limit || len(b.parts) >= batchParts || b.chunks >= batchChunks
}

// Flush hands over all that has been added.
func (b *Batcher[T]) Flush() error { return b.endBatch(true) }

func (b *Batcher[T]) endBatch(last bool) error {
	if len(b.parts) > 0 {
		b.ended = append(b.ended, &Batch[T]{Parts: b.parts, Bytes: b.bytes})
		b.parts, b.bytes, b.chunks = nil, 0, 0
	}
	if !last && !b.Singly && b.snapshot.chunks.Throttle == nil && len(b.ended) < GroupBatches {
		return nil
	}
	ended, g := b.ended, &group[T]{snapshot: b.snapshot, batches: b.ended}
	b.ended = nil
	g.users.Store(int32(len(ended)))
	for _, batch := range ended {
		batch.group = g
		if err := b.handle(batch); err != nil {
			return err
		}
	}
	return nil
}

// Fetch gets the batch's chunks. All the batches of a Batcher must give it the same ctx.
func (b *Batch[T]) Fetch(ctx context.Context) (*fetch.Batch, error) {
	g := b.group
	g.fetching.Do(func() {
		var wants []fetch.Want
		for _, batch := range g.batches {
			for i := range batch.Parts {
				for j := range batch.Parts[i].Extents {
					if extent := &batch.Parts[i].Extents[j]; !extent.IsHole() {
						wants = append(wants, fetch.Want{Ref: extent.Ref, Size: extent.Size})
					}
				}
			}
		}
		g.batches = nil
		g.chunks, g.err = g.snapshot.chunks.Get(ctx, wants)
	})
	if g.err != nil {
		return nil, g.err
	}
	return g.chunks.Clone(), nil
}

// Done follows the last use of what Fetch returned. It may be called once, and saves garbage.
func (b *Batch[T]) Done() {
	if b.group.users.Add(-1) == 0 {
		b.group.chunks.Release()
	}
}

// Matches reports whether plain is the chunk that p points to.
func (s *Snapshot) Matches(p *vault.Pointer, plain []byte) bool {
	return s.chunks.Codec.Key(plain) == p.Key
}
