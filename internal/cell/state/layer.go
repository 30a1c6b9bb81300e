package state

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	chunkShift      = 20
	firstChunkBytes = 8 << 10
	firstSlots      = 1 << 8

	// A change is four 32-bit numbers, its key and its value.
	olderAt       = 0 // the key's previous change
	earlierAt     = 4 // the table's previous change
	keyLengthAt   = 8
	valueLengthAt = 12 // zero for a deletion
	changeBytes   = 16
	// traceless, in a deletion's key length, says that nothing below the layer has the key.
	traceless = 1 << 31
)

var seed = maphash.MakeSeed()

func hashOf(key []byte) uint64 { return maphash.Bytes(seed, key) }

// ref is where a change starts: a chunk and an offset. Later changes have higher refs,
// so a ref also names the layer's state just after that change. Zero is none.
type ref uint32

// layer is a run of changes in the order made, with a hash index. It holds next to no
// pointers, so the garbage collector does not walk it. One goroutine adds to it while any
// number read it, each as of its own ref.
type layer struct {
	chunks atomic.Pointer[[][]byte]
	slots  atomic.Pointer[[]atomic.Uint64] // half a key's hash, and its newest change

	mu     sync.Mutex
	tables []*table // in key order; replaced, never changed

	// The writer's own, and fixed once the layer is full.
	byPrefix   map[uint16]*table
	last       ref
	used, keys int // of the last chunk; of the slots
	bytes      int
}

func newLayer() *layer {
	l := &layer{byPrefix: map[uint16]*table{}}
	l.chunks.Store(&[][]byte{nil})
	l.slots.Store(new(make([]atomic.Uint64, firstSlots)))
	return l
}

// change is the bytes of a chunk, from one change on.
type change []byte

func (l *layer) at(r ref) change { return (*l.chunks.Load())[r>>chunkShift][r&(1<<chunkShift-1):] }

func (c change) number(at int) uint32 { return binary.LittleEndian.Uint32(c[at:]) }
func (c change) traceless() bool      { return c.number(keyLengthAt)&traceless != 0 }

func (c change) key() []byte {
	end := changeBytes + c.number(keyLengthAt)&^traceless
	return c[changeBytes:end:end]
}

// value is nil for a deletion.
func (c change) value() []byte {
	start := changeBytes + c.number(keyLengthAt)&^traceless
	if end := start + c.number(valueLengthAt); end > start {
		return c[start:end:end]
	}
	return nil
}

// slot returns the key's slot and its newest change, or else a free slot.
func (l *layer) slot(key []byte, hash uint64) (*atomic.Uint64, ref) {
	slots := *l.slots.Load()
	for i := hash >> 32; ; i++ {
		slot := &slots[i&uint64(len(slots)-1)]
		held := slot.Load()
		if held == 0 || held>>32 == hash>>32 && bytes.Equal(l.at(ref(held)).key(), key) {
			return slot, ref(held)
		}
	}
}

// find returns the key's last change up to asOf. A nil layer has none.
func (l *layer) find(key []byte, hash uint64, asOf ref) ref {
	if l == nil {
		return 0
	}
	_, r := l.slot(key, hash)
	for r > asOf {
		r = ref(l.at(r).number(olderAt))
	}
	return r
}

// add appends a change; flags is zero or traceless.
func (l *layer) add(key, value []byte, hash uint64, flags uint32) {
	slot, older := l.slot(key, hash)
	t := l.tableOf(key)
	c := l.allot(changeBytes + len(key) + len(value))
	le := binary.LittleEndian
	le.PutUint32(c[olderAt:], uint32(older))
	le.PutUint32(c[earlierAt:], t.newest.Load())
	le.PutUint32(c[keyLengthAt:], uint32(len(key))|flags)
	le.PutUint32(c[valueLengthAt:], uint32(len(value)))
	copy(c[changeBytes+copy(c[changeBytes:], key):], value)
	t.newest.Store(uint32(l.last))
	slot.Store(hash>>32<<32 | uint64(l.last))
	if older == 0 {
		l.keys++
		l.grow()
	}
}

func (l *layer) allot(size int) change {
	chunks := *l.chunks.Load()
	if previous := len(chunks[len(chunks)-1]); l.used+size > previous {
		chunk := make([]byte, max(size, min(max(2*previous, firstChunkBytes), 1<<chunkShift)))
		grown := append(slices.Clip(chunks), chunk)
		l.chunks.Store(&grown)
		chunks, l.used = grown, 0
	}
	l.last = ref((len(chunks)-1)<<chunkShift | l.used)
	l.used, l.bytes = l.used+size, l.bytes+size
	return l.at(l.last)
}

// grow keeps at least half of the slots free. A reader of the old ones misses only
// changes that are later than its own ref.
func (l *layer) grow() {
	old := *l.slots.Load()
	if 2*l.keys < len(old) {
		return
	}
	slots := make([]atomic.Uint64, 2*len(old))
	mask := uint64(len(slots) - 1)
	for i := range old {
		if held := old[i].Load(); held != 0 {
			at := held >> 32
			for slots[at&mask].Load() != 0 {
				at++
			}
			slots[at&mask].Store(held)
		}
	}
	l.slots.Store(&slots)
}

// absorb adds each key's last change in a full layer.
func (l *layer) absorb(full *layer) {
	slots := *full.slots.Load()
	for i := range slots {
		if held := slots[i].Load(); held != 0 {
			if c := full.at(ref(held)); !c.traceless() {
				l.add(c.key(), c.value(), held, 0)
			}
		}
	}
}
