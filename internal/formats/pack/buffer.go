package pack

import "github.com/lockvault/lockvault/internal/base/buf"

// Buffer owns the pooled memory of one job's shards and chunks, so that it can be released at once.
// It holds none until the first Take. A nil Buffer allocates.
type Buffer struct {
	taken []*buf.Buffer
	spare []byte // what is left of the last
}

// NewBuffer returns an empty Buffer.
func NewBuffer() *Buffer { return new(Buffer) }

// Release ends the life of all that was taken, and leaves the Buffer empty.
func (b *Buffer) Release() {
	for _, taken := range b.taken {
		taken.Release()
	}
	*b = Buffer{}
}

// Take returns bytes that hold anything.
func (b *Buffer) Take(size int) (bytes []byte) {
	if b == nil {
		return make([]byte, size)
	}
	b.expect(size)
	bytes, b.spare = b.spare[:size:size], b.spare[size:]
	return bytes
}

// expect has the next so many bytes come from one piece of memory.
func (b *Buffer) expect(size int) {
	if b != nil && size > len(b.spare) {
		next := buf.Take(size)
		b.taken, b.spare = append(b.taken, next), next.Bytes[:cap(next.Bytes)]
	}
}
