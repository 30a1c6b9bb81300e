package backup

import (
	"math/bits"
	"sync"
	"weak"
)

// Buffers come in four sizes for each doubling, from 4 KiB to 32 MiB.
const (
	leastBufferBits = 12
	mostBufferBits  = 25
	sizesPerBit     = 4
)

// largeBuffer is the size from which a sync.Pool wastes too much: it keeps a spare
// for each core that no other core can take.
const largeBuffer = 512 << 10

// shelves are shared by all backups of a process, which may make thousands at once.
var shelves [(mostBufferBits - leastBufferBits + 1) * sizesPerBit]struct {
	small sync.Pool
	mu    sync.Mutex
	large []weak.Pointer[buffer] // so that the collector takes the unused ones
}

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

func getBuffer(size int) (b *buffer) {
	class, rounded := bufferClass(size)
	if shelf := &shelves[class]; rounded < largeBuffer {
		b, _ = shelf.small.Get().(*buffer)
	} else {
		shelf.mu.Lock()
		for last := len(shelf.large) - 1; b == nil && last >= 0; last-- {
			b, shelf.large = shelf.large[last].Value(), shelf.large[:last]
		}
		shelf.mu.Unlock()
	}
	if b == nil {
		b = &buffer{make([]byte, rounded), class}
	}
	return b
}

func (b *buffer) free() {
	shelf := &shelves[b.class]
	if len(b.bytes) < largeBuffer {
		shelf.small.Put(b)
		return
	}
	shelf.mu.Lock()
	defer shelf.mu.Unlock()
	shelf.large = append(shelf.large, weak.Make(b))
}
