package pack

import "sync"

// Buffer is memory for shards that is used again, which saves clearing it and collecting it.
// A nil Buffer allocates.
type Buffer struct {
	block []byte
	used  int // goes past the block's end when it is too small
}

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// NewBuffer returns an empty Buffer. One that is never released is only garbage.
func NewBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Reset ends the life of all that was put into the Buffer.
func (b *Buffer) Reset() {
	if b.used > len(b.block) {
		b.block = make([]byte, b.used+b.used/4)
	}
	b.used = 0
}

// Release resets the Buffer and gives it up.
func (b *Buffer) Release() {
	b.Reset()
	buffers.Put(b)
}

// Take returns bytes that hold anything.
func (b *Buffer) Take(size int) []byte {
	if b != nil {
		if b.used += size; b.used <= len(b.block) {
			return b.block[b.used-size : b.used : b.used]
		}
	}
	return make([]byte, size)
}
