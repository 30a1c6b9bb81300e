package browse

import (
	"container/list"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
)

const (
	// cacheBytes bounds a Cache. Each chunk counts as its plain size and chunkOverhead.
	cacheBytes    = 96 << 20
	chunkOverhead = 256
)

// Cache holds plain chunks in memory for the sessions of any number of backups. It drops
// the spans that were used longest ago, and all of a session's when that ends. The zero value is empty.
type Cache struct {
	mu     sync.Mutex // also guards each stream, and the noted fields of each span
	chunks map[place]*chunk
	spans  list.List // of *span, the last used first
	bytes  int64
}

// place is where a chunk lies. Chunks are not found by their content, since
// read-ahead must know which part of which file a reader has reached.
type place struct {
	session *session
	path    string
	offset  int64
}

type chunk struct {
	place
	pointer vault.Pointer
	span    *span
	end     int64 // in its stream

	// These are set before the span is done.
	plain []byte
	err   error
}

// span is some chunks that are fetched together.
type span struct {
	stream *stream
	chunks []*chunk
	bytes  int64 // plain
	done   chan struct{}

	// Cache.mu guards these.
	listed *list.Element // nil once it is dropped
	used   bool
}

func (s *span) cost() int64 { return s.bytes + int64(len(s.chunks))*chunkOverhead }

// start fetches, in the background, those of a stream's next chunks that the cache lacks. The caller holds mu.
func (c *Cache) start(of *stream, chunks []*chunk) {
	if c.chunks == nil {
		c.chunks = map[place]*chunk{}
	}
	s := &span{stream: of, done: make(chan struct{})}
	for _, next := range chunks {
		of.asked += int64(next.pointer.Size)
		if c.chunks[next.place] == nil {
			next.span, next.end = s, of.asked
			c.chunks[next.place] = next
			s.chunks = append(s.chunks, next)
			s.bytes += int64(next.pointer.Size)
		}
	}
	if len(s.chunks) == 0 {
		return
	}
	s.listed = c.spans.PushFront(s)
	c.bytes += s.cost()
	go c.fill(s)
}

// trim follows start. The caller holds mu.
func (c *Cache) trim() {
	for c.bytes > cacheBytes {
		oldest := c.spans.Back().Value.(*span)
		if !oldest.used {
			oldest.stream.mostAhead /= 2 // there are too many streams for each to be so far ahead
		}
		c.drop(oldest)
	}
}

// fill keeps no failure in the cache, and nothing for a session that has ended.
func (c *Cache) fill(s *span) {
	defer close(s.done)
	if whole := s.fetch(); !whole || s.stream.session.Context().Err() != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drop(s)
	}
}

// fetch gives each chunk its plain bytes or an error, and reports whether none has an error.
func (s *span) fetch() (whole bool) {
	wants := make([]fetch.Want, len(s.chunks))
	for i, c := range s.chunks {
		wants[i] = fetch.Want{Ref: c.pointer.Ref, Size: c.pointer.Size}
	}
	batch, err := s.stream.session.Fetch(wants)
	if err != nil {
		for _, c := range s.chunks {
			c.err = err
		}
		return false
	}
	defer batch.Release()
	room, whole := make([]byte, s.bytes), true
	for _, c := range s.chunks {
		c.plain, c.err = batch.Open(s.stream.session.Context(), room[:0:c.pointer.Size], &c.pointer)
		room = room[c.pointer.Size:]
		whole = whole && c.err == nil
	}
	return whole
}

// drop leaves the span whole for those who are reading it. The caller holds mu.
func (c *Cache) drop(s *span) {
	if s.listed == nil {
		return
	}
	c.spans.Remove(s.listed)
	s.listed = nil
	c.bytes -= s.cost()
	for _, dropped := range s.chunks {
		delete(c.chunks, dropped.place)
	}
}

// forget drops all that a session has read.
func (c *Cache) forget(ended *session) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at := c.spans.Front(); at != nil; {
		s := at.Value.(*span)
		at = at.Next()
		if s.stream.session == ended {
			c.drop(s)
		}
	}
}
