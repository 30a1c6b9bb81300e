package backup

import (
	"math/bits"
	"sync"
)

// Buffers come in four sizes for each doubling, from 4 KiB to 32 MiB.
const (
	leastBufferBits = 12
	mostBufferBits  = 25
	sizesPerBit     = 4
)

// buffers are shared by all backups of a process, which may make thousands at once.
var buffers [(mostBufferBits - leastBufferBits + 1) * sizesPerBit]sync.Pool

type buffer struct {
	bytes []byte
	class int
}

// bufferClass returns the smallest class that holds size, and its size.
func bufferClass(size int) (class, rounded int) {
	size = max(size, 1<<leastBufferBits)
	top := bits.Len(uint(size)) - 1
	step := 1 << top / sizesPerBit
	steps := (size + step - 1) / step
	return (top-leastBufferBits)*sizesPerBit + steps - sizesPerBit, steps * step
}

func getBuffer(size int) *buffer {
	class, rounded := bufferClass(size)
	if b, ok := buffers[class].Get().(*buffer); ok {
		return b
	}
	return &buffer{make([]byte, rounded), class}
}

func (b *buffer) free() { buffers[b.class].Put(b) }
