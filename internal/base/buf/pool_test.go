package buf

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpareIsGivenOutOnceAndOnlyIfItFits(t *testing.T) {
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	first := Take(4 << 20)
	first.Release()
	require.NotSame(t, first, Take(4<<20+1))
	require.NotSame(t, first, Take(3<<20))
	require.Same(t, first, Take(7<<19))
	require.Len(t, first.Bytes, 7<<19)
	require.NotSame(t, first, Take(7<<19))
}

func TestASpareOutlivesNoCollection(t *testing.T) {
	used := Take(3 << 20)
	used.Bytes[0] = 1
	used.Release()
	runtime.GC()
	require.Zero(t, Take(3 << 20).Bytes[0])
}
