package pack

import (
	"sync"

	"github.com/lockvault/lockvault/internal/base/huge"
)

// ownBytes is the size from which a Take has memory of its own, and no share of the block.
const ownBytes = 128 << 10

// Buffer is memory for shards that is used again, which saves clearing it and collecting it.
// It holds none until the first Take. A nil Buffer allocates.
type Buffer struct {
	block *[]byte
	used  int // goes past the block's end when it is too small
	large []*huge.Buffer
}

var blocks = sync.Pool{New: func() any { return new([]byte) }}

// NewBuffer returns an empty Buffer. One that is never released is only garbage.
func NewBuffer() *Buffer { return new(Buffer) }

// Reset ends the life of all that was put into the Buffer.
func (b *Buffer) Reset() {
	if b.block != nil && b.used > len(*b.block) {
		*b.block = make([]byte, b.used+b.used/4)
	}
	for _, large := range b.large {
		large.Release()
	}
	b.used, b.large = 0, nil
}

// Release resets the Buffer and gives its memory up.
func (b *Buffer) Release() {
	if b.Reset(); b.block != nil {
		blocks.Put(b.block)
		b.block = nil
	}
}

// Take returns bytes that hold anything.
func (b *Buffer) Take(size int) []byte {
	if b == nil {
		return make([]byte, size)
	}
	if size >= ownBytes {
		large := huge.Take(size)
		b.large = append(b.large, large)
		return large.Bytes[:size:size]
	}
	if b.block == nil {
		b.block = blocks.Get().(*[]byte)
	}
	if b.used += size; b.used > len(*b.block) {
		return make([]byte, size)
	}
	return (*b.block)[b.used-size : b.used : b.used]
}
