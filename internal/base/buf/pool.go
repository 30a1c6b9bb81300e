// Package buf is the pool of memory for data on its way through a client or a node.
//
// It has one rule: whoever takes a buffer owns it, until they release it or hand it on. Nothing may touch
// its bytes after the release, so an owner who cannot be sure of that leaves it to the collector.
package buf

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"weak"
)

// Buffer is memory that is used again once it is released. One that never is, is only garbage.
type Buffer struct{ Bytes []byte }

type spare struct {
	capacity int
	buffer   weak.Pointer[Buffer]
}

// spares last until the next garbage collection, and are sorted by capacity. A sync.Pool would keep
// one of each size for each core, which no other core can take, so most would never be used again.
var spares struct {
	sync.Mutex
	list []spare
}

var (
	keeping atomic.Bool
	kept    sync.Pool // is never read, and only holds on to spares
)

// KeepSpares carries each large spare through one collection from now on, so those in regular use are never dropped.
// They also count as live heap, which spaces the collections out for as long as data is moving.
//
// A node turns it on: its heap is so small that a few packs would start a collection. A client leaves it off, since
// it collects seldom and the spares would take it past its limit of memory. See journal/cost-of-a-byte.md.
func KeepSpares() { keeping.Store(true) }

func firstHolding(size int) int {
	at, _ := slices.BinarySearchFunc(spares.list, size, func(s spare, size int) int { return s.capacity - size })
	return at
}

// Buffers of up to smallBytes are taken too often to share one lock, and have a sync.Pool for each power of two.
const (
	smallPower = 18 // the transport's socket buffers fit
	smallBytes = 1 << smallPower
)

var smallSpares [smallPower + 1]sync.Pool

// Take returns size bytes that hold anything. Unless they are few, their capacity is at most a quarter more, or with KeepSpares twice as much.
func Take(size int) *Buffer {
	if size <= smallBytes {
		power := bits.Len(uint(max(size, 1) - 1))
		b, ok := smallSpares[power].Get().(*Buffer)
		if !ok {
			b = &Buffer{make([]byte, 1<<power)}
		}
		b.Bytes = b.Bytes[:size]
		return b
	}
	if b := takeSpare(size); b != nil {
		b.Bytes = b.Bytes[:size]
		return b
	}
	step := 1 << max(bits.Len(uint(size))-4, 0) // an eighth at most
	return &Buffer{Make((size + step - 1) / step * step)[:size]}
}

func takeSpare(size int) *Buffer {
	most := size + size/4
	if keeping.Load() { // memory that is there already costs less than touching more
		most = 2 * size
	}
	spares.Lock()
	defer spares.Unlock()
	for at := firstHolding(size); at < len(spares.list) && spares.list[at].capacity <= most; {
		b := spares.list[at].buffer.Value()
		if spares.list = slices.Delete(spares.list, at, at+1); b != nil {
			return b
		}
	}
	return nil
}

// Release ends the life of the bytes.
func (b *Buffer) Release() {
	if cap(b.Bytes) <= smallBytes {
		smallSpares[bits.Len(uint(cap(b.Bytes)-1))].Put(b)
		return
	}
	s := spare{cap(b.Bytes), weak.Make(b)}
	if keeping.Load() {
		kept.Put(b)
	}
	spares.Lock()
	defer spares.Unlock()
	spares.list = slices.Insert(spares.list, firstHolding(s.capacity), s)
}
