package index

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A cleanup drops a few percent of the index, and each cell sends its part at about the same time. An owner must read
// an entry to drop from it. So it joins the parts, and if they are many beside its entries, reads those in one pass.
// See journal/index-drops.md.

const (
	// stepsPerRead entries in order cost about as much as reading one alone.
	stepsPerRead = 48
	// A request with leastGathered drops waits gatherTime for others, until they have mostGathered in all.
	leastGathered = 128
	mostGathered  = 256 << 10
	gatherTime    = 100 * time.Millisecond
)

// drops gathers requests.
type drops struct {
	mu   sync.Mutex
	next *dropBatch // it has not started
}

type dropBatch struct {
	rows    []byte
	done    chan struct{} // closed once answers is set
	answers answers
}

// drop is apply for rows of opDrop.
func (s *Service) drop(ctx context.Context, rows []byte) (answers, error) {
	count := len(rows) / pairBytes
	entries := s.store.entries.Load()
	if count < leastGathered || entries < leastGathered*stepsPerRead || entries > mostGathered*stepsPerRead {
		return s.apply(opDrop, rows), nil
	}
	b, first := s.joinDrops(rows)
	select {
	case <-b.done:
		return b.answers[first*answerBytes:][:count*answerBytes], nil
	case <-ctx.Done():
		return nil, vault.Errorf(vault.Unknown, "drop entries of the index: %w", context.Cause(ctx))
	}
}

// joinDrops returns the batch that has the rows, and the number of the first of them there.
func (s *Service) joinDrops(rows []byte) (b *dropBatch, first int) {
	s.drops.mu.Lock()
	defer s.drops.mu.Unlock()
	b = s.drops.next
	if b == nil || len(b.rows) >= mostGathered*pairBytes {
		b = &dropBatch{done: make(chan struct{})}
		s.drops.next = b
		time.AfterFunc(gatherTime, func() { s.applyDrops(b) })
	}
	first = len(b.rows) / pairBytes
	b.rows = append(b.rows, rows...)
	return b, first
}

func (s *Service) applyDrops(b *dropBatch) {
	s.drops.mu.Lock()
	if s.drops.next == b {
		s.drops.next = nil
	}
	s.drops.mu.Unlock()
	b.answers = s.apply(opDrop, b.rows)
	close(b.done)
}

// passPays reports whether reading all entries in order is cheaper than reading so many alone.
func (s *store) passPays(rows int) bool {
	return rows >= leastGathered && int64(rows)*stepsPerRead >= s.entries.Load()
}

// visitor is given the entry of a row's chunk, and returns what has become of it.
type visitor func(t txn, number int, row []byte, old entry) entry

// visitSingly reads each row's entry by itself.
func (t txn) visitSingly(o op, rows []byte, visit visitor) error {
	for i, row := range o.each(rows) {
		old, err := t.get((*vault.ChunkID)(row))
		if err != nil {
			return err
		}
		visit(t, i, row, old)
	}
	return nil
}

// visitInOnePass is visitSingly in the order of the chunks. The rows of one chunk keep their order.
func (t txn) visitInOnePass(o op, rows []byte, visit visitor) error {
	size := o.rowBytes()
	idOf := func(i int) []byte { return rows[i*size:][:idBytes] }
	left := make([]int, len(rows)/size)
	for i := range left {
		left[i] = i
	}
	slices.SortFunc(left, func(a, b int) int {
		if order := bytes.Compare(idOf(a), idOf(b)); order != 0 {
			return order
		}
		return a - b
	})
	visitNextChunk := func(e entry) {
		for id := idOf(left[0]); len(left) > 0 && bytes.Equal(idOf(left[0]), id); left = left[1:] {
			e = visit(t, left[0], rows[left[0]*size:][:size], e)
		}
	}
	var malformed error
	err := t.version.Each(idOf(left[0]), nil, func(id, raw []byte) bool {
		for len(left) > 0 {
			var e entry
			order := bytes.Compare(idOf(left[0]), id)
			if order > 0 {
				return true
			}
			if order == 0 {
				e, malformed = parseEntry(raw)
			}
			if malformed != nil {
				return false
			}
			visitNextChunk(e)
		}
		return false
	})
	if err == nil {
		err = malformed
	}
	for err == nil && len(left) > 0 {
		visitNextChunk(entry{})
	}
	return t.store.noteDamage(err)
}
