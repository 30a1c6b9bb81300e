package pace

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// Lock is a sync.RWMutex for a holder that waits for a disk or another node. Those who wait for a mutex
// stop simulated time, so the holder would never wake. The zero value is unlocked.
type Lock struct {
	once   sync.Once
	shares *semaphore.Weighted
}

const allShares = math.MaxInt64

func (l *Lock) acquire(shares int64) {
	l.once.Do(func() { l.shares = semaphore.NewWeighted(allShares) })
	_ = l.shares.Acquire(context.Background(), shares) // it fails only when its context ends
}

// Lock waits until nobody else holds the lock.
func (l *Lock) Lock() { l.acquire(allShares) }

// Unlock undoes Lock.
func (l *Lock) Unlock() { l.shares.Release(allShares) }

// RLock shares the lock with other callers of RLock.
func (l *Lock) RLock() { l.acquire(1) }

// RUnlock undoes RLock.
func (l *Lock) RUnlock() { l.shares.Release(1) }

// Once is a sync.Once for a function that waits for another node, for the same reason as Lock.
type Once struct {
	lock Lock
	done atomic.Bool
}

// Do calls do if it is the first call, and otherwise waits for that one.
func (o *Once) Do(do func()) {
	if o.done.Load() {
		return
	}
	o.lock.Lock()
	defer o.lock.Unlock()
	if !o.done.Load() {
		do()
		o.done.Store(true)
	}
}
