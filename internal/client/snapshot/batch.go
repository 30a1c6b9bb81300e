package snapshot

import (
	"bytes"
	"context"
	"iter"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// GroupBatches is how many batches are fetched together, as one step of a fetch.Plan.
	GroupBatches = 8
	// aheadRecords is how many parts and chunks are listed before their turn, for the plan to see.
	// That starts at firstRecords, so that many small files need not all be listed before one is written.
	firstRecords, aheadRecords = 6 << 10, 32 << 10
	// heldBytes is the plain size of the workers' batches and of the chunks that have come early, together.
	heldBytes = 104 << 20
)

// A batch is one worker's job. It ends at any of these.
const (
	batchBytes = 2 << 20 // plain, holes apart
	batchParts = 256
	// Each recordBytes of extended attributes also count as one record.
	batchAttributeBytes, recordBytes = 512 << 10, 1 << 10
	batchChunks                      = api.MaxBatchChunks
)

// Part is a stretch of one item's content. An item without content is one empty part.
type Part[T any] struct {
	Item    T
	Offset  int64
	Extents []tree.Extent
	// Local marks the extents that are not fetched. It may end before they do.
	Local []bool
	Last  bool
	// Lost, in a last part, says why the rest of the content cannot even be listed.
	Lost error
}

// IsLocal reports whether the extent at an index is not fetched.
func (p *Part[T]) IsLocal(i int) bool { return i < len(p.Local) && p.Local[i] }

// Batch is some parts, in order.
type Batch[T any] struct {
	Parts      []Part[T]
	Bytes      int64 // plain, holes apart
	group      *group[T]
	attributes int // their bytes, in its items
}

type group[T any] struct {
	step     *fetch.Step
	batches  []*Batch[T]
	records  int
	fetching pace.Once
	chunks   *fetch.Batch
	err      error
	users    atomic.Int32 // batches that are not done
}

// Batcher gathers the contents of small files, and cuts those of large ones, into batches.
type Batcher[T any] struct {
	// Local, if set, says which chunks need no fetching, by their item and their offset in it.
	Local func(item T, offset int64) bool

	snapshot *Snapshot
	handle   func(*Batch[T]) error
	limit    int64

	plan    *fetch.Plan
	ahead   []*group[T]
	records int // in those
	handed  int // records before them

	ended      []*Batch[T]
	parts      []Part[T]
	bytes      int64
	chunks     int
	attributes int
}

// NewBatcher returns a batcher that gives each batch to handle, which may keep it.
func NewBatcher[T any](s *Snapshot, handle func(*Batch[T]) error) *Batcher[T] {
	return &Batcher[T]{snapshot: s, handle: handle, plan: s.chunks.NewPlan(heldBytes - int64(Workers())*batchBytes), limit: int64(min(batchBytes, s.chunks.Throttle.Step()))}
}

// Extents yields a content's chunks and holes in order, or stops with an error.
func (s *Snapshot) Extents(ctx context.Context, content tree.Content) iter.Seq2[tree.Extent, error] {
	return content.All(ctx, s.chunks.Tree)
}

// LinkKey says which entries may be given one file. One whose lists of extents are lost shares none, and fails when it is read.
func (s *Snapshot) LinkKey(e *tree.Entry) (key tree.LinkKey, linked bool, err error) {
	if key, linked, err = e.ExactLinkKey(s.ctx, s.chunks.Tree); vault.KindOf(err) == vault.Damaged {
		err = nil
	}
	return key, linked, err
}

// Count takes an entry that is no item, but stays in memory with those beside it: they share a leaf of the tree.
func (b *Batcher[T]) Count(e *tree.Entry) { b.attributes += tree.XattrBytes(e.Xattrs) }

// Add appends an item, which holds on to an entry.
func (b *Batcher[T]) Add(ctx context.Context, item T, e *tree.Entry, content tree.Content) error {
	b.Count(e)
	part, end := Part[T]{Item: item}, int64(0)
	for extent, err := range b.snapshot.Extents(ctx, content) {
		if vault.KindOf(err) == vault.Damaged {
			part.Lost = err
			break
		}
		if err == nil && b.full() && end > 0 { // only an item's first part may start at 0
			b.parts = append(b.parts, part)
			part, err = Part[T]{Item: item, Offset: end}, b.endBatch(false)
		}
		if err != nil {
			return err
		}
		if b.Local != nil && !extent.IsHole() && b.Local(item, end) {
			part.Local = append(append(part.Local, make([]bool, len(part.Extents)-len(part.Local))...), true)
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
	return b.bytes >= b.limit || len(b.parts) >= batchParts || b.chunks >= batchChunks || b.attributes >= batchAttributeBytes
}

// Flush hands over all that has been added.
func (b *Batcher[T]) Flush() error { return b.endBatch(true) }

func (b *Batcher[T]) endBatch(last bool) error {
	if len(b.parts) > 0 {
		b.ended = append(b.ended, &Batch[T]{Parts: b.parts, Bytes: b.bytes, attributes: b.attributes})
		b.parts, b.bytes, b.chunks, b.attributes = nil, 0, 0, 0
	}
	throttled := b.snapshot.chunks.Throttle != nil // its traffic must be even
	if len(b.ended) == GroupBatches || len(b.ended) > 0 && (last || throttled) {
		b.endGroup()
	}
	for len(b.ahead) > 0 && (last || throttled || b.records > min(firstRecords+b.handed/2, aheadRecords)) {
		g := b.ahead[0]
		batches := g.batches
		b.ahead[0], b.ahead, b.records, g.batches = nil, b.ahead[1:], b.records-g.records, nil
		b.handed += g.records
		b.plan.Fix(g.step)
		for _, batch := range batches {
			if err := b.handle(batch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Batcher[T]) endGroup() {
	g := &group[T]{batches: b.ended}
	var wants []fetch.Want
	for _, batch := range g.batches {
		batch.group, g.records = g, g.records+batch.attributes/recordBytes
		for i := range batch.Parts {
			part := &batch.Parts[i]
			g.records += 1 + len(part.Extents)
			for j := range part.Extents {
				if extent := &part.Extents[j]; !extent.IsHole() && !part.IsLocal(j) {
					wants = append(wants, fetch.Want{Ref: extent.Ref, Size: extent.Size})
				}
			}
		}
	}
	g.users.Store(int32(len(g.batches)))
	g.step = b.plan.Add(wants)
	b.ended, b.ahead, b.records = nil, append(b.ahead, g), b.records+g.records
}

// Fetch gets the batch's chunks. All the batches of a Batcher must give it the same ctx.
func (b *Batch[T]) Fetch(ctx context.Context) (*fetch.Batch, error) {
	g := b.group
	g.fetching.Do(func() { g.chunks, g.err = g.step.Get(ctx) })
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
	if s.chunks.Shelf != nil { // without the cluster's secret, only the chunk itself can tell
		stored, err := s.Chunk(s.ctx, nil, p)
		return err == nil && bytes.Equal(stored, plain)
	}
	return s.chunks.Codec.Key(plain) == p.Key
}

// Chunk fetches one chunk on its own, and appends its plain bytes to dst.
func (s *Snapshot) Chunk(ctx context.Context, dst []byte, p *vault.Pointer) ([]byte, error) {
	chunks, err := s.chunks.Get(ctx, []fetch.Want{{Ref: p.Ref, Size: p.Size}})
	if err != nil {
		return dst, err
	}
	defer chunks.Release()
	return chunks.Open(ctx, dst, p)
}
