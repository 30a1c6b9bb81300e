package snapshot

import (
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// streamAhead is how many batches are fetched and opened ahead of a stream's reader.
const streamAhead = 2 * GroupBatches

// Visit is given an entry, and its content if it is a file. The content can be read only during the call.
type Visit = func(e *tree.Entry, content io.Reader) error

var plainBuffers = sync.Pool{New: func() any { return new([]byte) }}

// opened is a batch on its way to the reader.
type opened struct {
	done   chan struct{}
	parts  []Part[*tree.Entry]
	plain  []byte  // the parts' chunks, end to end
	buffer *[]byte // that plain is in
	err    error   // why parts stops short of what was asked for
}

// Stream visits the entries in order, reading ahead, and then makes the last check.
func (s *Snapshot) Stream(entries iter.Seq2[*tree.Entry, error], visit Visit) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	queue := make(chan *opened, streamAhead)
	r := &contentReader{snapshot: s, queue: queue}
	go func() {
		defer close(queue)
		r.ended = s.enqueue(ctx, entries, queue)
	}()
	for {
		if more, err := r.nextPart(); !more {
			return s.Finish(err)
		}
		err := s.EnsureLease()
		if err == nil {
			err = visit(r.part.Item, r)
		}
		if err == nil {
			err = r.skipRest()
		}
		if err != nil {
			return s.Finish(err)
		}
	}
}

func (s *Snapshot) enqueue(ctx context.Context, entries iter.Seq2[*tree.Entry, error], queue chan<- *opened) error {
	batcher := NewBatcher(s, func(asked *Batch[*tree.Entry]) error {
		batch := &opened{done: make(chan struct{}), parts: asked.Parts}
		select {
		case queue <- batch:
			go openAll(ctx, asked, batch)
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	for e, err := range entries {
		if err == nil {
			err = batcher.Add(ctx, e, e, e.Content)
		}
		if err != nil {
			return err
		}
	}
	return batcher.Flush()
}

func openAll(ctx context.Context, asked *Batch[*tree.Entry], batch *opened) {
	defer close(batch.done)
	chunks, err := asked.Fetch(ctx)
	if err != nil {
		batch.parts, batch.err = nil, err
		return
	}
	defer asked.Done()
	batch.buffer = plainBuffers.Get().(*[]byte)
	*batch.buffer = slices.Grow((*batch.buffer)[:0], int(asked.Bytes))
	batch.plain = *batch.buffer
	for i, part := range batch.parts {
		err := part.Lost
		for j := 0; err == nil && j < len(part.Extents); j++ {
			if extent := &part.Extents[j]; !extent.IsHole() {
				batch.plain, err = chunks.Open(ctx, batch.plain, &extent.Pointer)
			}
		}
		if err != nil {
			batch.parts, batch.err = batch.parts[:i], fmt.Errorf("read %q: %w", part.Item.Path, err)
			return
		}
	}
}

// contentReader reads one entry's content after another from a queue of batches.
type contentReader struct {
	snapshot *Snapshot
	queue    <-chan *opened
	ended    error // set before queue is closed

	batch opened            // what is left of it
	part  Part[*tree.Entry] // what is left of it; its first extent may be partly read
	read  int64             // of that extent
	err   error
}

func (r *contentReader) nextPart() (more bool, err error) {
	for len(r.batch.parts) == 0 {
		if r.batch.err != nil {
			return false, r.batch.err
		}
		if r.batch.buffer != nil {
			plainBuffers.Put(r.batch.buffer)
			r.batch = opened{}
		}
		next, ok := <-r.queue
		if !ok {
			return false, r.ended
		}
		<-next.done
		r.batch = *next
	}
	r.part, r.batch.parts = r.batch.parts[0], r.batch.parts[1:]
	return true, nil
}

// advance takes up to n bytes of the content. It returns nil for those of a hole,
// and a length of 0 at the end or after an error.
func (r *contentReader) advance(n int64) (plain []byte, length int64) {
	for r.err == nil && len(r.part.Extents) == 0 && !r.part.Last {
		_, r.err = r.nextPart()
	}
	if r.err != nil || len(r.part.Extents) == 0 {
		return nil, 0
	}
	extent := &r.part.Extents[0]
	length = min(n, extent.Length-r.read)
	if !extent.IsHole() {
		plain, r.batch.plain = r.batch.plain[:length], r.batch.plain[length:]
	}
	if r.read += length; r.read == extent.Length {
		r.part.Extents, r.read = r.part.Extents[1:], 0
	}
	return plain, length
}

func (r *contentReader) Read(into []byte) (int, error) {
	if len(into) == 0 {
		return 0, nil
	}
	plain, length := r.advance(int64(len(into)))
	if r.err == nil {
		r.err = r.snapshot.EnsureLease()
	}
	switch {
	case r.err != nil:
		return 0, r.err
	case length == 0:
		return 0, io.EOF
	case plain == nil:
		clear(into[:length])
	}
	copy(into, plain)
	return int(length), nil
}

// SkipHole passes over the hole that comes next, if any, in whole units. It returns how many bytes that was.
func (r *contentReader) SkipHole(unit int64) (length int64) {
	if r.advance(0); len(r.part.Extents) > 0 && r.part.Extents[0].IsHole() {
		_, length = r.advance((r.part.Extents[0].Length - r.read) / unit * unit)
	}
	return length
}

func (r *contentReader) skipRest() error {
	for {
		if _, length := r.advance(tree.MaxFileSize); length == 0 {
			return r.err
		}
	}
}
