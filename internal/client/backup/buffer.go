package backup

import (
	"math/bits"
	"sync"

	"github.com/lockvault/lockvault/internal/base/huge"
)

// Buffers come in four sizes for each doubling, from 4 KiB to 32 MiB.
const (
	leastBufferBits = 12
	mostBufferBits  = 25
	sizesPerBit     = 4
)

// From this size on, a pipeline keeps its buffers itself. A sync.Pool would keep a
// spare for each core, which no other core can take.
const largeBuffer = 512 << 10

// buffers are shared by all backups of a process, which may make thousands at once.
var buffers [(mostBufferBits - leastBufferBits + 1) * sizesPerBit]sync.Pool

type buffer struct {
	bytes []byte
	class int
	home  shelf // if it is not from the pools
}

// shelf holds unused buffers of one size.
type shelf chan *buffer

func (s shelf) get(size int) *buffer {
	select {
	case b := <-s:
		return b
	default:
		return &buffer{bytes: huge.Make(size), home: s}
	}
}

// clear lets go of the buffers. Only get's caller may call it.
func (s shelf) clear() {
	for len(s) > 0 {
		<-s
	}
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
	return &buffer{bytes: make([]byte, rounded), class: class}
}

func (b *buffer) free() {
	if b.home == nil {
		buffers[b.class].Put(b)
		return
	}
	select {
	case b.home <- b:
	default:
	}
}
