package backup

import "sync"

// budget counts the bytes that one stage holds. Only the walk waits for room: later stages take what
// they need at once, as they free as much upstream. So no stage can starve the one that it waits for.
// A nil budget counts nothing.
type budget struct {
	mu                sync.Mutex
	freed             sync.Cond
	held, limit, most int
	// excused is held bytes that count only against most, as they are not expected to be sent.
	excused int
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
	b.held += bytes
	if b.hasRoom() {
		b.freed.Broadcast()
	}
}

func (b *budget) hasRoom() bool { return b.held < min(b.limit+b.excused, b.most) }

// excuse adds to the excused bytes, or takes from them.
func (b *budget) excuse(bytes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.excused += bytes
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

// unused returns how far what is held lies below the ceiling.
func (b *budget) unused() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.most - b.held
}

// awaitRoom needs no context, since every holder gives its bytes back soon after a failure.
func (b *budget) awaitRoom() {
	if b == nil {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for !b.hasRoom() {
		b.freed.Wait()
	}
}
