package restore

import (
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// writeBytes is gathered before a write. It stays within a core's own cache.
const writeBytes = 256 << 10

type part = snapshot.Part[*node]

var buffers = sync.Pool{New: func() any { return new([]byte) }}

// write is a worker's job: it fetches one batch and stages it.
func (s *stager) write(batch *snapshot.Batch[*node]) error {
	parts := batch.Parts
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	var t tally
	if s.resuming {
		for i := range parts {
			t.reused += s.reuse(&parts[i], buffer)
		}
	}
	chunks, err := batch.Fetch(s.ctx)
	if err != nil {
		return err
	}
	defer batch.Done()
	made := 0
	for i := range parts {
		p := &parts[i]
		if err := s.snapshot.Hold(); err != nil {
			return err
		}
		if i == made {
			made += s.makeSiblings(parts[i:])
		}
		if s.make(p.Item) == nil && len(p.Extents) > 0 {
			p.Item.fail(s.writePart(p, chunks, buffer))
		}
		if p.Item.fail(p.Lost); isFull(p.Item.failed()) {
			return s.miss(p.Item.entry.Path, p.Item.failed())
		}
		for j := range p.Extents {
			t.done += uint64(p.Extents[j].Length)
		}
		if p.Item.later {
			t.done += uint64(p.Item.entry.Size)
		}
		if err := s.release(p.Item, &t); err != nil {
			return err
		}
	}
	s.count(t)
	return nil
}

func (s *stager) writePart(p *part, chunks *fetch.Batch, buffer *[]byte) (err error) {
	if p.Item.direct.inUse() {
		return p.Item.direct.writePart(s, p, chunks)
	}
	file, offset, pending := p.Item.handle, p.Offset, (*buffer)[:0]
	defer func() { *buffer = pending }()
	for i := range p.Extents {
		extent := &p.Extents[i]
		if offset += extent.Length; extent.IsHole() {
			continue
		}
		if pending, err = chunks.Open(s.ctx, pending, &extent.Pointer); err != nil {
			return err
		}
		if len(pending) >= writeBytes || i+1 == len(p.Extents) || p.Extents[i+1].IsHole() {
			p.Item.changing.Lock()
			err := file.writeAt(pending, offset-int64(len(pending)))
			if p.Item.changing.Unlock(); err != nil {
				return err
			}
			pending = pending[:0]
		}
	}
	if offset-p.Offset >= writeBackBytes {
		file.writeBack(p.Offset, offset-p.Offset)
	}
	if p.Last && p.Extents[len(p.Extents)-1].IsHole() {
		return file.truncate(offset)
	}
	return nil
}

// reuse finds the chunks that an earlier try has staged, and turns them into holes,
// which are neither fetched nor written. It hashes each, so nothing had to be synced.
func (s *stager) reuse(p *part, buffer *[]byte) (bytes uint64) {
	if len(p.Extents) == 0 || s.make(p.Item.parent) != nil {
		return 0
	}
	file, err := p.Item.parent.handle.openFile(p.Item.name)
	if err != nil {
		return 0
	}
	defer func() { _ = file.close() }()
	offset := p.Offset
	for i := range p.Extents {
		extent := &p.Extents[i]
		*buffer = slices.Grow((*buffer)[:0], int(extent.Size))
		if staged := (*buffer)[:extent.Size]; !extent.IsHole() && file.readAt(staged, offset) && s.snapshot.Matches(&extent.Pointer, staged) {
			bytes += uint64(extent.Size)
			*extent = tree.Extent{Length: extent.Length}
		}
		offset += extent.Length
	}
	return bytes
}
