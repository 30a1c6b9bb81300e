//go:build linux || darwin

package source

import (
	"runtime"
	"runtime/metrics"
)

// leastGarbageBytes keeps a program that really needs more than its limit from collecting without pause.
const leastGarbageBytes = 32 << 20

// awaitCollector waits for a collection if the heap has outgrown the program's limit of memory.
// Large attributes make garbage fast, and Go lets that pile up while a busy machine holds the collector back.
func awaitCollector() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	heap, live, limit := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	if heap > max(limit, live+leastGarbageBytes) {
		runtime.GC()
	}
}
