package pace

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// UnderWay knows the work of one kind that has begun and not ended. The zero value is ready.
type UnderWay struct {
	mu    sync.Mutex
	works list.List // of *work, the oldest first
	ended time.Time // when the last did
}

type work struct {
	began time.Time
	over  chan struct{} // nil unless somebody waits
}

// Begin notes that a piece of work runs until done is called.
func (u *UnderWay) Begin() (done func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	own := &work{began: time.Now()}
	place := u.works.PushBack(own)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.works.Remove(place)
		u.ended = time.Now()
		if own.over != nil {
			close(own.over)
		}
	}
}

// Advances reports whether some work has ended within a time, and none has been running for longer.
func (u *UnderWay) Advances(within time.Duration) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	oldest := u.works.Front()
	return time.Since(u.ended) < within && (oldest == nil || time.Since(oldest.Value.(*work).began) < within)
}

// GiveWay waits for the oldest work, if that has been running for over late. It waits for longest at most.
func (u *UnderWay) GiveWay(ctx context.Context, late, longest time.Duration) {
	u.mu.Lock()
	oldest := u.works.Front()
	if oldest == nil || time.Since(oldest.Value.(*work).began) <= late {
		u.mu.Unlock()
		return
	}
	awaited := oldest.Value.(*work)
	if awaited.over == nil {
		awaited.over = make(chan struct{})
	}
	u.mu.Unlock()
	Await(ctx, awaited.over, longest)
}
