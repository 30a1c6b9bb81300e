package lsm

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	chunkShift      = 20
	firstChunkBytes = 1 << 10
	firstSlots      = 1 << 4
	// partKeys in a table's last part start another.
	partKeys = 512

	// A change is five 32-bit numbers, its key and its value.
	olderAt       = 0 // the key's previous change, if the table has an index
	earlierAt     = 4 // the table's previous change
	stepAt        = 8
	keyLengthAt   = 12
	valueLengthAt = 16 // zero for a deletion
	changeBytes   = 20
	// traceless, in a deletion's key length, says that nothing below the layer has the key.
	traceless = 1 << 31
)

// numberAt reads eight bytes of a key, as if zeros followed it.
func numberAt(key []byte, at int) uint64 {
	if len(key) >= at+8 {
		return binary.BigEndian.Uint64(key[at:])
	}
	var padded [8]byte
	copy(padded[:], key[min(at, len(key)):])
	return binary.BigEndian.Uint64(padded[:])
}

// ref is where a table's change starts: a chunk and an offset. Later changes have higher refs. Zero is none.
type ref uint32

// table is a layer's changes to the keys that share a prefix, in the order made, with a hash
// index unless they are only scanned.
type table struct {
	use    use
	chunks atomic.Pointer[[][]byte]
	parts  atomic.Pointer[[]part] // by rank; replaced, never changed
	newest atomic.Uint32

	// The writer's own.
	changes, bytes int
	used           int    // of the last chunk
	keys           []int  // in each part
	highest        uint64 // of any key's rank

	mu     sync.Mutex
	orders []order // the last used first
}

// part indexes a range of ranks. Most keys grow with time, so the writer stays within the
// last few parts, which fit the processor's caches. Other keys all end up in the first.
type part struct {
	from  uint64
	slots []uint64 // half a key's hash, and its newest change; atomic, once published
}

func newTable(u use) *table {
	t := &table{use: u, keys: []int{0}}
	t.chunks.Store(&[][]byte{nil})
	t.parts.Store(&[]part{{slots: make([]uint64, firstSlots)}})
	return t
}

// change is the bytes of a chunk, from one change on.
type change []byte

func (t *table) at(r ref) change { return (*t.chunks.Load())[r>>chunkShift][r&(1<<chunkShift-1):] }

func (c change) number(at int) uint32 { return binary.LittleEndian.Uint32(c[at:]) }
func (c change) step() step           { return step(c.number(stepAt)) }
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

// partOf returns which part has a rank.
func partOf(parts []part, rank uint64) int {
	low, high := 0, len(parts)-1
	if rank >= parts[high].from {
		return high
	}
	for high-low > 1 {
		if middle := (low + high) / 2; rank >= parts[middle].from {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// slot returns the key's slot and its newest change, or else a free slot.
func (t *table) slot(slots []uint64, s *sought) (*uint64, ref) {
	for i := s.hash >> 32; ; i++ {
		slot := &slots[i&uint64(len(slots)-1)]
		held := atomic.LoadUint64(slot)
		if held == 0 || held>>32 == s.hash>>32 && bytes.Equal(t.at(ref(held)).key(), s.key) {
			return slot, ref(held)
		}
	}
}

func (t *table) find(s *sought, asOf step) change {
	if t.use.ScanOnly {
		sorted := t.sorted(asOf)
		if at, found := t.search(sorted, s.key); found {
			return t.at(sorted[at])
		}
		return nil
	}
	parts := *t.parts.Load()
	for _, r := t.slot(parts[partOf(parts, t.use.rank(s))].slots, s); r != 0; {
		c := t.at(r)
		if c.step() <= asOf {
			return c
		}
		r = ref(c.number(olderAt))
	}
	return nil
}

func (t *table) add(s *sought, value []byte, at step, flags uint32) {
	if t.use.ScanOnly {
		t.write(s.key, value, at, 0, 0) // a deletion needs its trace, to hide the key's other changes
		return
	}
	parts, rank := *t.parts.Load(), t.use.rank(s)
	if last := len(parts) - 1; rank > t.highest && t.keys[last] >= partKeys {
		// Keys that come a little late will fill the one before further.
		grown := append(parts, part{t.highest + 1, make([]uint64, 4*partKeys)})
		t.parts.Store(&grown)
		parts, t.keys = grown, append(t.keys, 0)
	}
	t.highest = max(t.highest, rank)
	in := partOf(parts, rank)
	slot, older := t.slot(parts[in].slots, s)
	atomic.StoreUint64(slot, s.hash>>32<<32|uint64(t.write(s.key, value, at, older, flags)))
	if older == 0 {
		if t.keys[in]++; 2*t.keys[in] >= len(parts[in].slots) {
			t.grow(in)
		}
	}
}

func (t *table) write(key, value []byte, at step, older ref, flags uint32) ref {
	r := t.allot(changeBytes + len(key) + len(value))
	c, le := t.at(r), binary.LittleEndian
	le.PutUint32(c[olderAt:], uint32(older))
	le.PutUint32(c[earlierAt:], t.newest.Load())
	le.PutUint32(c[stepAt:], uint32(at))
	le.PutUint32(c[keyLengthAt:], uint32(len(key))|flags)
	le.PutUint32(c[valueLengthAt:], uint32(len(value)))
	copy(c[changeBytes+copy(c[changeBytes:], key):], value)
	t.newest.Store(uint32(r))
	return r
}

func (t *table) allot(size int) ref {
	chunks := *t.chunks.Load()
	if previous := len(chunks[len(chunks)-1]); t.used+size > previous {
		grown := append(chunks, make([]byte, max(size, min(max(2*previous, firstChunkBytes), 1<<chunkShift))))
		t.chunks.Store(&grown)
		chunks, t.used = grown, 0
	}
	t.used += size
	return ref((len(chunks)-1)<<chunkShift | (t.used - size))
}

// grow keeps at least half of a part's slots free. A reader of the old ones misses only
// changes that are later than its own step.
func (t *table) grow(in int) {
	parts := slices.Clone(*t.parts.Load())
	old := parts[in].slots
	slots := make([]uint64, 2*len(old))
	mask := uint64(len(slots) - 1)
	for _, held := range old {
		if held != 0 {
			at := held >> 32
			for slots[at&mask] != 0 {
				at++
			}
			slots[at&mask] = held
		}
	}
	parts[in].slots = slots
	t.parts.Store(&parts)
}
