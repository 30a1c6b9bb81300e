package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/huge"
)

const (
	// collectEvery is how often a busy node aims to collect garbage.
	collectEvery = 1500 * time.Millisecond
	// mostGarbage bounds the memory that is spent on that.
	mostGarbage = 384 << 20
	// leastHeap is the heap that the runtime assumes for a smaller one.
	leastHeap = 4 << 20
	// busyGarbage is the allowance from which a heap is worth huge pages, which would bloat an idle node.
	busyGarbage = 16 << 20
)

// paceCollector lets garbage pile up in proportion to how fast it is made. A node's
// live heap is small beside its traffic, so the default pacing would collect many
// times a second under load, while a fixed allowance would bloat an idle node.
func paceCollector() {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var afterCollection func(last lastCollection)
	var busy sync.Once
	afterCollection = func(last lastCollection) {
		metrics.Read(samples)
		now := lastCollection{at: time.Now(), allocated: samples[0].Value.Uint64()}
		rate := float64(now.allocated-last.allocated) / now.at.Sub(last.at).Seconds()
		// A short burst, such as the start, must not set the allowance by itself.
		garbage := min(rate*collectEvery.Seconds(), 4*float64(now.allocated-last.allocated), mostGarbage)
		if garbage >= busyGarbage {
			busy.Do(func() {
				huge.AdviseHeap()
				metrics.Read(samples)
				now.allocated = samples[0].Value.Uint64()
			})
		}
		debug.SetGCPercent(max(100, int(100*garbage/float64(max(samples[1].Value.Uint64(), leastHeap)))))
		runtime.AddCleanup(new(lastCollection), afterCollection, now)
	}
	runtime.AddCleanup(new(lastCollection), afterCollection, lastCollection{at: time.Now()})
}

type lastCollection struct {
	at        time.Time
	allocated uint64
}
