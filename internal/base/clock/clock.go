// Package clock gives a node its wall clock, which may be wrong, and a
// monotonic clock that runs on during suspend.
//
// Timers and timeouts use package time directly; testing/synctest simulates those.
package clock

import (
	"sync/atomic"
	"time"
)

// Wall is a wall clock with an adjustable offset. The zero value is the system's.
// Its readings carry no monotonic part, so it must never time an interval.
type Wall struct{ offset atomic.Int64 }

// Now returns the date as this node believes it.
func (w *Wall) Now() time.Time { return time.Now().Add(time.Duration(w.offset.Load())).Round(0) }

// SetOffset makes the clock wrong by d. Only development clusters and tests call it.
func (w *Wall) SetOffset(d time.Duration) { w.offset.Store(int64(d)) }
