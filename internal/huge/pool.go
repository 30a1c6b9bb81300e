package huge

import (
	"sync"
	"weak"
)

// Pool keeps spare values until the next garbage collection. A sync.Pool would keep one for
// each core that no other core can take: with large buffers of many sizes, most are never used again.
type Pool[T any] struct {
	mu     sync.Mutex
	spares []weak.Pointer[T]
}

// Get returns the spare that was used last, or else a zero value.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	for last := len(p.spares) - 1; last >= 0; last-- {
		spare := p.spares[last].Value()
		if p.spares = p.spares[:last]; spare != nil {
			return spare
		}
	}
	return new(T)
}

// Put takes a value that is no longer in use.
func (p *Pool[T]) Put(value *T) {
	spare := weak.Make(value)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spares = append(p.spares, spare)
}
