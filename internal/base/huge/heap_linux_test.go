package huge

import (
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

// Status reports what the runtime has not given back as the node's memory.
func TestTheHeapThatIsMarkedForHugePagesIsNotHeld(t *testing.T) {
	held := func() int64 {
		samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
		metrics.Read(samples)
		return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	before := held()
	markHeap(16)
	require.Less(t, held()-before, int64(4*stepBytes))
}
