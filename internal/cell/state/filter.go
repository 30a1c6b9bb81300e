package state

import (
	"encoding/binary"
	"sync/atomic"
)

const (
	firstFilterWords = 1 << 11
	// Each level is larger than the last: eight times up to largeFilterWords, then twice.
	largeFilterWords = 1 << 20
	keysPerWord      = 3
	// tableSpread keeps the tables of different machines, whose names are letters, mostly apart.
	tableSpread = 27
)

// filter is a Bloom filter over the keys on disk, so that looking up a new key
// costs no disk read. It only gains keys. One goroutine adds while any may ask.
type filter struct {
	levels atomic.Pointer[[][]atomic.Uint64]
	room   int // keys that the last level still takes
	// highest has the greatest rank of any key in each table; a few tables may share one. Keys that
	// grow with time are beyond it, and need no look at the levels, which are too large for any cache.
	highest [256]atomic.Uint64
}

func newFilter() *filter {
	f := new(filter)
	f.levels.Store(new([][]atomic.Uint64))
	return f
}

// probe returns the hash that picks a key's word, and its five bits there.
func probe(h uint64) (word, bits uint64) {
	return h >> 30, 1<<(h&63) | 1<<(h>>6&63) | 1<<(h>>12&63) | 1<<(h>>18&63) | 1<<(h>>24&63)
}

// rank returns where a key's table keeps its highest rank, and the key's own: the bytes after the table's.
func (f *filter) rank(key []byte) (highest *atomic.Uint64, rank uint64) {
	var start [10]byte
	copy(start[:], key)
	return &f.highest[start[0]*tableSpread+start[1]], binary.BigEndian.Uint64(start[2:])
}

func (f *filter) mayHold(key []byte, hash uint64) bool {
	highest, rank := f.rank(key)
	return rank <= highest.Load() && f.passes(hash)
}

func (f *filter) passes(hash uint64) bool {
	word, bits := probe(hash)
	for _, level := range *f.levels.Load() {
		if level[word&uint64(len(level)-1)].Load()&bits == bits {
			return true
		}
	}
	return false
}

func (f *filter) add(key []byte) {
	if highest, rank := f.rank(key); rank > highest.Load() {
		highest.Store(rank)
	}
	hash := hashOf(key)
	if f.passes(hash) {
		return
	}
	levels := *f.levels.Load()
	if f.room == 0 {
		words := firstFilterWords
		if len(levels) > 0 {
			last := len(levels[len(levels)-1])
			words = max(min(8*last, largeFilterWords), 2*last)
		}
		grown := append(levels[:len(levels):len(levels)], make([]atomic.Uint64, words))
		f.levels.Store(&grown)
		levels, f.room = grown, words*keysPerWord
	}
	f.room--
	word, bits := probe(hash)
	last := levels[len(levels)-1]
	last[word&uint64(len(last)-1)].Or(bits)
}
