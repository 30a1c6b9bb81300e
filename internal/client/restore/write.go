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
	chunks, err := batch.Fetch(s.ctx)
	if err != nil {
		return err
	}
	defer batch.Done()
	made := 0
	for i := range parts {
		p := &parts[i]
		if err := s.snapshot.EnsureLease(); err != nil {
			return err
		}
		if i == made {
			made += s.makeSiblings(parts[i:])
		}
		if s.make(p.Item) == nil && len(p.Extents) > 0 {
			from := supply{stager: s, part: p, fetched: chunks}
			p.Item.fail(s.writePart(p, &from, buffer))
			t.reused += from.close()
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

func (s *stager) writePart(p *part, chunks *supply, buffer *[]byte) (err error) {
	if p.Item.direct.inUse() {
		return p.Item.direct.writePart(s, p, chunks)
	}
	chunks.skipStaged()
	file, offset, pending := p.Item.handle, p.Offset, (*buffer)[:0]
	defer func() { *buffer = pending }()
	for i := range p.Extents {
		extent := &p.Extents[i]
		if offset += extent.Length; extent.IsHole() {
			continue
		}
		if pending, err = chunks.open(pending, i, offset-extent.Length); err != nil {
			return err
		}
		if len(pending) >= writeBytes || i+1 == len(p.Extents) || p.Extents[i+1].IsHole() {
			p.Item.changing.Lock()
			err := s.snapshot.EnsureLease()
			if err == nil {
				err = file.writeAt(pending, offset-int64(len(pending)))
			}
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

// supply gives one part's chunks: those that were fetched, and those that the survey found.
type supply struct {
	*stager
	part    *part
	fetched *fetch.Batch
	file    *handle // the destination's, once it is open
	reused  uint64
}

// skipStaged turns the chunks that an earlier try has staged into holes, which are not written.
func (s *supply) skipStaged() {
	p, offset := s.part, s.part.Offset
	for i := range p.Local {
		extent := &p.Extents[i]
		if p.Local[i] && p.Item.staged.has(offset) {
			s.reused += uint64(extent.Size)
			*extent = tree.Extent{Length: extent.Length}
		}
		offset += extent.Length
	}
}

// open appends the plain bytes of the extent at an index. It hashes a local one again: its file may have changed.
func (s *supply) open(dst []byte, i int, offset int64) ([]byte, error) {
	n, pointer := s.part.Item, &s.part.Extents[i].Pointer
	if !s.part.IsLocal(i) {
		return s.fetched.Open(s.ctx, dst, pointer)
	}
	if s.file == nil && n.parent.present != nil {
		if file, err := n.parent.present.openPresent(n.name); err == nil {
			s.file = &file
		}
	}
	grown := slices.Grow(dst, int(pointer.Size))[:len(dst)+int(pointer.Size)]
	if s.file != nil && s.file.readAt(grown[len(dst):], offset) && s.snapshot.Matches(pointer, grown[len(dst):]) {
		s.reused += uint64(pointer.Size)
		return grown, nil
	}
	return s.snapshot.Chunk(s.ctx, dst, pointer)
}

func (s *supply) close() (reused uint64) {
	if s.file != nil {
		_ = s.file.close()
	}
	return s.reused
}
