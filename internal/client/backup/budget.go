package backup

import "sync"

// budget counts the bytes that one stage holds. Only the walk waits for room: later stages take what
// they need at once, as they free as much upstream. So no stage can starve the one that it waits for.
// A nil budget counts nothing.
type budget struct {
	mu                sync.Mutex
	freed             sync.Cond
	held, limit, most int
}

func newBudget(limit int) *budget {
	b := &budget{limit: limit, most: limit}
	b.freed.L = &b.mu
	return b
}

// add takes bytes, or gives them back if they are negative.
func (b *budget) add(bytes int) {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held += bytes; b.held < b.limit {
		b.freed.Broadcast()
	}
}

// resize moves the limit by some bytes, but not under least or over the most that it may be.
func (b *budget) resize(by, least int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.limit = min(max(b.limit+by, least), b.most)
	b.freed.Broadcast()
}

// lower takes from the most that the limit may be.
func (b *budget) lower(most int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.most, b.limit = min(b.most, most), min(b.limit, most)
}

// size returns the limit.
func (b *budget) size() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.limit
}

// ceiling returns the most that the limit may be.
func (b *budget) ceiling() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.most
}

// awaitRoom needs no context, since every holder gives its bytes back soon after a failure.
func (b *budget) awaitRoom() {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for b.held >= b.limit {
		b.freed.Wait()
	}
}
