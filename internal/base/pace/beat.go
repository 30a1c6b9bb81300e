package pace

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Waking an idle process costs far more than the look that most of its periodic jobs then take.
// So they all wake together, on a beat.

const beat = time.Second

var beatOffset atomic.Int64

// ShiftBeat moves this process's beat at random, so that the nodes of a host do not all wake at once.
func ShiftBeat() { beatOffset.Store(int64(rand.N(beat))) }

// ToBeat rounds a wait of a second or more, so that it ends on the nearest beat.
func ToBeat(wait time.Duration) time.Duration {
	if wait < beat {
		return wait
	}
	now := time.Now().Add(time.Duration(beatOffset.Load()))
	return now.Add(wait).Round(beat).Sub(now)
}

// Tick is Sleep for a periodic job, which may as well come half a second sooner or later.
func Tick(ctx context.Context, period time.Duration) bool { return Sleep(ctx, ToBeat(period)) }
