package snapshot

import (
	"context"

	"github.com/lockvault/lockvault/internal/api"
	"github.com/lockvault/lockvault/internal/fetch"
	"github.com/lockvault/lockvault/internal/tree"
	"github.com/lockvault/lockvault/internal/vault"
)

// A batch is one worker's job, and as a rule one call. It ends at any of these.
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

// Batcher gathers the contents of small files, and cuts those of large ones, into batches.
type Batcher[T any] struct {
	snapshot *Snapshot
	handle   func([]Part[T]) error
	limit    int64

	parts  []Part[T]
	bytes  int64
	chunks int
}

// NewBatcher returns a batcher that gives each full batch to handle, which may keep it.
func NewBatcher[T any](s *Snapshot, handle func([]Part[T]) error) *Batcher[T] {
	return &Batcher[T]{snapshot: s, handle: handle, limit: int64(min(batchBytes, s.chunks.Throttle.Step()))}
}

// Add appends an item.
func (b *Batcher[T]) Add(ctx context.Context, item T, content tree.Content) error {
	part, end := Part[T]{Item: item}, int64(0)
	for extent, err := range content.All(ctx, b.snapshot.chunks.Tree) {
		if vault.KindOf(err) == vault.Damaged {
			part.Lost = err
			break
		}
		if err == nil && b.full() {
			b.parts = append(b.parts, part)
			part, err = Part[T]{Item: item, Offset: end}, b.Flush()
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
		return b.Flush()
	}
	return nil
}

func (b *Batcher[T]) full() bool {
	return b.bytes >= b.limit || len(b.parts) >= batchParts || b.chunks >= batchChunks
}

// Flush hands over the batch that is being gathered, if it holds anything.
func (b *Batcher[T]) Flush() error {
	parts := b.parts
	if b.parts, b.bytes, b.chunks = nil, 0, 0; len(parts) == 0 {
		return nil
	}
	return b.handle(parts)
}

// Fetch gets the chunks of a batch.
func Fetch[T any](ctx context.Context, s *Snapshot, parts []Part[T]) (*fetch.Batch, error) {
	var pointers []vault.Pointer
	for i := range parts {
		for j := range parts[i].Extents {
			if extent := &parts[i].Extents[j]; !extent.IsHole() {
				pointers = append(pointers, extent.Pointer)
			}
		}
	}
	return s.chunks.Get(ctx, pointers)
}

// Matches reports whether plain is the chunk that p points to.
func (s *Snapshot) Matches(p *vault.Pointer, plain []byte) bool {
	return s.chunks.Codec.Key(plain) == p.Key
}
