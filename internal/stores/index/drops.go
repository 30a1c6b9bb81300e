package index

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A cleanup drops a few percent of the index, and each cell sends its part at about the same time. An owner must read
// an entry to drop from it. So it joins the parts and reads the entries in order, and neighbours then share a block.
// See journal/index-drops.md.

const (
	// A request with leastGathered drops waits gatherTime for others, until they have mostGathered in all.
	leastGathered = 128
	mostGathered  = 256 << 10
	gatherTime    = 100 * time.Millisecond
	// dropsPerTurn entries are read under the writer's lock at a time, so that other changes pass between them.
	dropsPerTurn = 1024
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
	if count < leastGathered {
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
	b.answers = newAnswers(len(b.rows) / pairBytes)
	var some share
	applySome := func() {
		some.spread(s.apply(opDrop, some.rows), b.answers, answerBytes)
		some.rows, some.from = some.rows[:0], some.from[:0]
	}
	for i, row := range opDrop.inKeyOrder(b.rows) {
		if len(some.from) == dropsPerTurn {
			applySome()
		}
		some.add(row, i)
	}
	applySome()
	close(b.done)
}

// inKeyOrder is each, in the order of the chunks. The rows of one chunk keep theirs.
func (o op) inKeyOrder(rows []byte) iter.Seq2[int, []byte] {
	size := o.rowBytes()
	order := make([]int, len(rows)/size)
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(bytes.Compare(rows[a*size:][:idBytes], rows[b*size:][:idBytes]), a-b)
	})
	return func(yield func(int, []byte) bool) {
		for _, i := range order {
			if !yield(i, rows[i*size:][:size]) {
				return
			}
		}
	}
}
