package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// A busy node turns hundreds of megabytes a second into garbage, and keeps little. By default it would then collect
// many times a second. So it may gather garbageTime's worth between collections, up to maxGarbageBytes. A node that
// is idle, or whose heap is larger than that, collects as any Go program does.
const (
	garbageTime     = time.Second
	maxGarbageBytes = 512 << 20
	// leastHeapBytes is the heap below which the runtime does not collect at 100 percent. It scales that too.
	leastHeapBytes = 4 << 20
)

// paceCollector acts once for the process, and not if the operator has set GOGC.
var paceCollector = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		afterCollection(collection{at: time.Now()})
	}
})

type collection struct {
	at        time.Time
	allocated uint64
}

func afterCollection(last collection) {
	runtime.AddCleanup(new(*byte), func(last collection) {
		samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		this := collection{time.Now(), samples[0].Value.Uint64()}
		debug.SetGCPercent(gcPercent(this.allocated-last.allocated, this.at.Sub(last.at), samples[1].Value.Uint64()))
		afterCollection(this)
	}, last)
}

func gcPercent(allocated uint64, within time.Duration, live uint64) int {
	garbage := min(float64(allocated)*float64(garbageTime)/float64(max(within, 1)), maxGarbageBytes)
	garbage = min(garbage, 2*float64(allocated)) // a short burst earns little
	return max(100, int(100*garbage/float64(max(live, leastHeapBytes))))
}
