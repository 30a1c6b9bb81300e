package state

import (
	"slices"
	"sync/atomic"
)

const (
	firstFilterWords = 1 << 8
	// Each level is larger than the last: eight times up to largeFilterWords, then twice.
	largeFilterWords = 1 << 20
	keysPerWord      = 3
)

// filter knows roughly which keys are on disk, so that looking up a new key costs no
// disk read. It only gains keys. One goroutine adds while any may ask.
type filter struct {
	tables byPrefix[tableFilter]
	uses   uses
}

// tableFilter is a Bloom filter over one table.
type tableFilter struct {
	// highest is the greatest rank of any key. Keys that grow with time are beyond it,
	// and need no look at the levels, which are too large for any cache.
	highest atomic.Uint64
	use     use
	levels  atomic.Pointer[[][]uint64]
	room    int // keys that the last level still takes
}

// probe returns the hash that picks a key's word, and its five bits there.
func probe(h uint64) (word, bits uint64) {
	return h >> 30, 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

func (f *filter) empty() bool { return len(f.tables.all().items) == 0 }

func (f *filter) mayHold(s *sought) bool {
	t := f.tables.get(s.prefix)
	return t != nil && t.use.rank(s) <= t.highest.Load() && t.passes(s.hash)
}

func (t *tableFilter) passesAll() bool { return t.use.ScanOnly || t.use.SeldomAbsent }

func (t *tableFilter) passes(hash uint64) bool {
	word, bits := probe(hash)
	for _, level := range slices.Backward(*t.levels.Load()) {
		if atomic.LoadUint64(&level[word&uint64(len(level)-1)])&bits == bits {
			return true
		}
	}
	return t.passesAll()
}

func (f *filter) add(key []byte) {
	s := seek(key)
	t := f.tables.get(s.prefix)
	if t == nil {
		t = &tableFilter{use: f.uses.of(s.prefix)}
		t.levels.Store(new([][]uint64))
		f.tables.put(s.prefix, t)
	}
	if rank := t.use.rank(&s); rank > t.highest.Load() {
		t.highest.Store(rank)
	} else if t.passes(s.hash) {
		return
	}
	if !t.passesAll() {
		t.add(s.hash)
	}
}

func (t *tableFilter) add(hash uint64) {
	levels := *t.levels.Load()
	if t.room == 0 {
		words := firstFilterWords
		if len(levels) > 0 {
			last := len(levels[len(levels)-1])
			words = max(min(8*last, largeFilterWords), 2*last)
		}
		grown := append(levels, make([]uint64, words))
		t.levels.Store(&grown)
		levels, t.room = grown, words*keysPerWord
	}
	t.room--
	word, bits := probe(hash)
	last := levels[len(levels)-1]
	atomic.OrUint64(&last[word&uint64(len(last)-1)], bits)
}
