package index

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
)

const (
	filterKeysPerWord = 4 // at most; about 1% of absent IDs then pass
	minFilterWords    = 1 << 9
	maxFilterWords    = 1 << 25 // 256 MiB; past that, the tables' own filters do more of the work
)

// filter is a Bloom filter of the IDs on disk, which costs one cache miss to ask.
// IDs are hashes already, so it takes their bits as they are.
type filter struct {
	words []atomic.Uint64
	added int64 // only the flusher counts
}

// newFilter leaves room for as many keys again.
func newFilter(keys int64) *filter {
	words := min(max(1<<bits.Len64(uint64(2*keys/filterKeysPerWord)), minFilterWords), maxFilterWords)
	return &filter{words: make([]atomic.Uint64, words)}
}

func (f *filter) locate(id []byte) (word *atomic.Uint64, mask uint64) {
	at := binary.LittleEndian.Uint64(id[8:]) & uint64(len(f.words)-1)
	return &f.words[at], 1<<(id[16]&63) | 1<<(id[17]&63) | 1<<(id[18]&63) | 1<<(id[19]&63) | 1<<(id[20]&63)
}

func (f *filter) add(id []byte) {
	word, mask := f.locate(id)
	word.Or(mask)
	f.added++
}

// mayHold is true of every ID for a nil filter.
func (f *filter) mayHold(id []byte) bool {
	if f == nil {
		return true
	}
	word, mask := f.locate(id)
	return word.Load()&mask == mask
}

func (f *filter) outgrown() bool {
	return f == nil || len(f.words) < maxFilterWords && f.added > int64(len(f.words))*filterKeysPerWord
}
