package pace

import (
	"context"
	"sync"
	"time"
)

// A wake-up carries no data, is never lost and never blocks its sender; several may count as one.

// Bell wakes one loop, which receives from it.
type Bell chan struct{}

// NewBell returns a Bell that has not rung.
func NewBell() Bell { return make(Bell, 1) }

// Ring wakes the loop now, or at its next wait.
func (b Bell) Ring() {
	select {
	case b <- struct{}{}:
	default:
	}
}

// Wait returns at a ring, and reports whether ctx is still live.
func (b Bell) Wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-b:
	}
	return ctx.Err() == nil
}

// WaitFor is Wait for longest at most.
func (b Bell) WaitFor(ctx context.Context, longest time.Duration) bool {
	return Await(ctx, b, longest)
}

// Await returns at an event or after longest, and reports whether ctx is still live.
func Await(ctx context.Context, event <-chan struct{}, longest time.Duration) bool {
	timer := time.NewTimer(longest)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-event:
	case <-timer.C:
	}
	return ctx.Err() == nil
}

// Broadcast wakes every waiter each time that it is raised. The zero value is ready.
type Broadcast struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next returns a channel that the next Raise closes. Take it before looking at the state.
func (a *Broadcast) Next() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.next == nil {
		a.next = make(chan struct{})
	}
	return a.next
}

// Raise wakes those who have called Next.
func (a *Broadcast) Raise() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.next != nil {
		close(a.next)
		a.next = nil
	}
}
