package browse

import (
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const (
	// A stream is kept aheadFactor times as far ahead as it has been read, within these bounds.
	aheadFactor           = 4
	leastAhead, mostAhead = 256 << 10, 24 << 20
	// A span ends at this plain size, or after so many entries and extents.
	spanBytes, spanRecords = 2 << 20, 1024
	// mostChunksAhead bounds the reading ahead of very small files, whose records outweigh their bytes.
	mostChunksAhead = 8 << 10
)

// stream is a run of chunks in the backup's own order: through a file, and on into the files that follow it.
// That is the order of tar, cp and grep too. Each read that misses the cache starts one, with just what it needs.
// The stream grows only while at least half of its bytes are read, so scattered reads fetch nothing in vain.
type stream struct {
	session *session
	next    cursor // only the goroutine that extends the stream uses it

	asked     int64 // plain bytes that it has been extended by
	records   int64 // chunks in those
	reached   int64 // the end of the furthest chunk that was read
	served    int64 // bytes that readers took
	mostAhead int64
	extending bool // stays set once there is nothing more to add
}

// cursor is a position in a backup's content.
type cursor struct {
	file   *tree.Entry
	offset int64
}

// read returns the plain bytes of the chunk that starts at a position.
// The caller takes so many of them now, and needs the file up to the offset until.
func (s *session) read(at cursor, takes, until int64) ([]byte, error) {
	if cached := s.chunks.use(place{s, at.file.Path, at.offset}, takes); cached != nil {
		<-cached.span.done
		if cached.err == nil {
			return cached.plain, nil
		}
		// Its span may have failed for another chunk's sake, or long ago.
	}
	fresh := &stream{session: s, next: at, mostAhead: mostAhead}
	chunks, err := fresh.listInFile(nil, min(until, at.offset+spanBytes))
	if len(chunks) == 0 {
		return nil, err
	}
	first := s.chunks.begin(fresh, chunks, takes)
	<-first.span.done
	return first.plain, first.err
}

// use returns the chunk at a place, if the cache has it, and notes that some bytes of it are read.
func (c *Cache) use(at place, bytes int64) *chunk {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := c.chunks[at]
	if found != nil {
		c.noteRead(found, bytes)
	}
	return found
}

// begin starts a stream, and returns its first chunk, or the same chunk of a stream that came just before it.
func (c *Cache) begin(s *stream, chunks []*chunk, bytes int64) *chunk {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.records = int64(len(chunks))
	c.start(s, chunks)
	first := c.chunks[chunks[0].place]
	c.noteRead(first, bytes)
	c.trim()
	return first
}

func (c *Cache) noteRead(read *chunk, bytes int64) {
	read.span.used = true
	c.spans.MoveToFront(read.span.listed)
	s := read.span.stream
	s.served += bytes
	s.reached = max(s.reached, read.end)
	if !s.extending && s.nextSpan() > 0 {
		s.extending = true
		go c.extend(s)
	}
}

// nextSpan returns how many bytes to read ahead now, which may be none.
func (s *stream) nextSpan() int64 {
	if s.served < s.reached/2 {
		return 0
	}
	window := max(leastAhead, aheadFactor*min(s.served, s.reached))
	window = min(window, s.mostAhead, mostChunksAhead*(s.asked/s.records))
	step := min(window/2, spanBytes)
	if s.asked+step > s.reached+window {
		return 0
	}
	return step
}

// extend adds spans to a stream until it is far enough ahead. After an error it leaves
// the stream for good: the reader meets that error by itself, if it gets so far.
func (c *Cache) extend(s *stream) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for step := s.nextSpan(); step > 0; step = s.nextSpan() {
		c.mu.Unlock()
		chunks := s.list(step)
		c.mu.Lock()
		if len(chunks) == 0 || s.session.Context().Err() != nil {
			return
		}
		s.records += int64(len(chunks))
		c.start(s, chunks)
		c.trim()
	}
	s.extending = false
}

// list returns the stream's next chunks, of about so many bytes together, and moves past them.
func (s *stream) list(bytes int64) (chunks []*chunk) {
	var following []tree.Entry
	for passed := 0; bytes > 0 && passed+len(chunks) < spanRecords; passed++ {
		var err error
		if s.next.offset < s.next.file.Size {
			listed := len(chunks)
			chunks, err = s.listInFile(chunks, s.next.offset+bytes)
			for _, c := range chunks[listed:] {
				bytes -= int64(c.pointer.Size)
			}
		} else {
			if len(following) == 0 {
				following, err = s.session.index.From(s.next.file.Path + "/")
			}
			if len(following) == 0 {
				break
			}
			s.next, following = cursor{file: &following[0]}, following[1:]
		}
		if err != nil {
			break
		}
	}
	return chunks
}

// listInFile appends the chunks of the present file that start before an offset, and moves past them.
func (s *stream) listInFile(chunks []*chunk, until int64) ([]*chunk, error) {
	file := s.next.file
	for s.next.offset < min(until, file.Size) {
		extents, _, err := s.session.index.ExtentsAt(file.Content, s.next.offset)
		if err != nil {
			return chunks, err
		}
		for i := 0; i < len(extents) && s.next.offset < until; i++ {
			if len(chunks) >= spanRecords {
				return chunks, nil
			}
			if !extents[i].IsHole() {
				at := place{s.session, file.Path, s.next.offset}
				chunks = append(chunks, &chunk{place: at, pointer: extents[i].Pointer})
			}
			s.next.offset += extents[i].Length
		}
	}
	return chunks, nil
}
