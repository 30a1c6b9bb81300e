package lsm

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	keysPerWord       = 5 // about one absent key in 90 then passes a full level
	sparseKeysPerWord = 2 // and about one in 1,300
	firstFilterWords  = 1 << 8
	// A level is eight times the last up to largeFilterWords, and later a quarter of all the others.
	largeFilterWords = 1 << 20
	// mostLargeLevels bounds the cost of asking, and the room that deleted keys take.
	mostLargeLevels = 5
)

// filter is a Bloom filter of the keys on disk, so that looking up a new key costs no
// disk read. It only gains keys. One goroutine adds while any may ask.
// Every key passes a nil filter.
type filter struct {
	layout *layout
	tables byPrefix[tableRange]
	levels atomic.Pointer[[][]uint64]

	room   int // keys that the last level still takes
	coming int // and that the flush under way may bring
}

// tableRange spares keys that grow with time a look at the levels, which are too large for any cache.
type tableRange struct {
	highest atomic.Uint64 // of any key's rank
	use     use
}

// newFilter has room for so many keys, and an eighth more, in its first level.
func newFilter(l *layout, keys int) *filter {
	f := &filter{layout: l}
	words := max(f.wordsFor(keys+keys/8)+1, firstFilterWords)
	f.room = f.keysIn(words)
	f.levels.Store(&[][]uint64{make([]uint64, words)})
	return f
}

// keysIn returns how many keys a level takes. Nearly every hash that is asked for is absent, and each level that it
// passes costs a read of the disk. So small levels of hashes, which take little memory, are kept sparse.
func (f *filter) keysIn(words int) int {
	if f.layout.hashes && words < largeFilterWords {
		return words * sparseKeysPerWord
	}
	return words * keysPerWord
}

// wordsFor returns about the size of the smallest level that takes so many keys.
func (f *filter) wordsFor(keys int) int {
	if f.layout.hashes {
		return max(min(keys/sparseKeysPerWord, largeFilterWords), keys/keysPerWord)
	}
	return keys / keysPerWord
}

// probe returns a key's word in a level, and its five bits there.
func probe(level []uint64, h uint64) (word *uint64, bits uint64) {
	return &level[(h>>32)*uint64(len(level))>>32], 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

func (f *filter) empty() bool { return f != nil && len(f.tables.all().items) == 0 }

// lacksTable reports whether [from, to) lies within one table, of which the disk has no key. Most tables of
// things under way are like that, and a scan of the disk is dear even if it finds nothing.
func (f *filter) lacksTable(from, to []byte) bool {
	if f == nil || len(from) < prefixBytes || to == nil || f.tables.get(f.layout.prefixOf(from)) != nil {
		return false
	}
	return bytes.Compare(to, rsm.PrefixEnd(from[:prefixBytes])) <= 0
}

func (f *filter) mayHold(s *sought) bool { return f.inRange(s) && f.passes(s) }

func (f *filter) inRange(s *sought) bool {
	if f == nil {
		return true
	}
	t := f.tables.get(s.prefix)
	return t != nil && t.use.rank(s) <= t.highest.Load()
}

// passes is for a key that is in range.
func (f *filter) passes(s *sought) bool {
	return f == nil || f.tables.get(s.prefix).use.unfiltered() || f.hasBits(s.hash)
}

func (f *filter) hasBits(hash uint64) bool {
	for _, level := range slices.Backward(*f.levels.Load()) {
		if word, bits := probe(level, hash); atomic.LoadUint64(word)&bits == bits {
			return true
		}
	}
	return false
}

// expect keeps one flush from filling many levels.
func (f *filter) expect(keys int) {
	if f != nil {
		f.coming = keys
	}
}

func (f *filter) add(key []byte) {
	if f == nil {
		return
	}
	s := f.layout.seek(key)
	t := f.tables.get(s.prefix)
	if t == nil {
		t = &tableRange{use: f.layout.use(s.prefix)}
		f.tables.put(s.prefix, t)
	}
	rank := t.use.rank(&s)
	highest := rank > t.highest.Load()
	if highest {
		t.highest.Store(rank)
	}
	// A key that is written again takes no more room. That is too rare among hashes to look for.
	if t.use.unfiltered() || !highest && !f.layout.hashes && f.hasBits(s.hash) {
		return
	}
	if f.room == 0 {
		f.grow()
	}
	f.room--
	levels := *f.levels.Load()
	atomic.OrUint64(probe(levels[len(levels)-1], s.hash))
}

func (f *filter) grow() {
	levels, total := *f.levels.Load(), 0
	for _, level := range levels {
		total += len(level)
	}
	words := max(min(8*len(levels[len(levels)-1]), largeFilterWords), total/4, f.wordsFor(f.coming))
	f.levels.Store(new(append(levels, make([]uint64, words))))
	f.room = f.keysIn(words)
}

// outgrown reports whether a filter that is built anew would be much better.
func (f *filter) outgrown() bool {
	if f == nil {
		return true
	}
	levels := *f.levels.Load()
	return len(levels) > mostLargeLevels && len(levels[len(levels)-1-mostLargeLevels]) >= largeFilterWords
}
