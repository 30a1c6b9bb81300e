//go:build linux || darwin

package source

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestY18_NoLargeAttributeIsReadWhileGarbageIsOverTheLimit(t *testing.T) {
	const limit = 128 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	for range 160 {
		runtime.KeepAlive(make([]byte, 1<<20))
	}
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(heap) // the first call is slow, and would give the collector time
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	_, err := sized(func([]byte) (int, error) {
		metrics.Read(heap)
		return 2 * pageBytes, nil
	})
	require.NoError(t, err)
	require.Less(t, heap[0].Value.Uint64(), uint64(limit+1<<20))
}
