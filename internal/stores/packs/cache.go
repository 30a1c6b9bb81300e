package packs

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	// cacheBytes bounds the cache, of which each pack takes packOverhead beside its chunks.
	cacheBytes   = 96 << 20
	packOverhead = 1 << 10
	// cacheLife is how long the cache lasts before it starts afresh, so that an idle node holds nothing.
	cacheLife = 30 * time.Second
	// smallPackBytes is the most that is read for the sake of later reads.
	smallPackBytes = 256 << 10
)

// cache keeps the sealed chunks that restores come back for. A first read only leaves a note, so
// one long restore pushes out little. A small pack that is read again is read whole, by one
// reader; of a large pack, the slots that are read again are kept.
type cache struct {
	mu    sync.Mutex
	packs *simplelru.LRU[vault.PackID, *cachedPack] // nil while unused
	bytes int64
	end   *time.Timer // of packs
}

// DropCache forgets all chunks that restores have read.
func (s *Service) DropCache() { s.cache.empty() }

type cachedPack struct {
	seen    refset.Slots
	chunks  map[uint16][]byte
	bytes   int64
	widened bool // a reader has taken on reading all of it
}

func (c *cache) empty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.packs != nil {
		c.end.Stop()
	}
	c.packs, c.bytes = nil, 0
}

// take fills in the chunks that the cache has, and returns the places of the others.
func (c *cache) take(refs []vault.Ref, places []int32, chunks []pack.Chunk) (lacking []int32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.packs == nil {
		return places
	}
	lacking = places[:0]
	for _, i := range places {
		if p, ok := c.packs.Get(refs[i].Pack); ok {
			chunks[i].Sealed = p.chunks[refs[i].Slot]
		}
		if chunks[i].Sealed == nil {
			lacking = append(lacking, i)
		}
	}
	return lacking
}

// note records a read. It tells whether it is the second of the pack, and whether it repeats a slot.
func (c *cache) note(id vault.PackID, slots refset.Slots) (second, repeat bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.packs == nil {
		// It fails only for a size below one.
		c.packs, _ = simplelru.NewLRU(math.MaxInt32, func(_ vault.PackID, p *cachedPack) { c.bytes -= p.bytes })
		c.end = time.AfterFunc(cacheLife, c.empty)
	}
	p, known := c.packs.Get(id)
	if !known {
		p = &cachedPack{}
		c.packs.Add(id, p)
		c.grow(p, packOverhead)
	}
	second, p.widened = known && !p.widened, known
	before := p.seen.Len()
	p.seen = p.seen.Or(slots)
	return second, p.seen.Len() < before+slots.Len()
}

// keep adds chunks to a pack that was noted. It counts those that it already has too, since
// chunks share their memory with the others of the same read.
func (c *cache) keep(id vault.PackID, chunks map[uint16][]byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.packs == nil {
		return
	}
	p, ok := c.packs.Peek(id)
	if !ok {
		return
	}
	if p.chunks == nil {
		p.chunks = make(map[uint16][]byte, len(chunks))
	}
	bytes := 0
	for slot, sealed := range chunks {
		p.chunks[slot], bytes = sealed, bytes+len(sealed)
	}
	c.grow(p, weight(bytes, len(chunks)/4))
}

func (c *cache) grow(p *cachedPack, bytes int64) {
	p.bytes += bytes
	for c.bytes += bytes; c.bytes > cacheBytes; {
		c.packs.RemoveOldest()
	}
}
