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

func TestAKeptSpareOutlivesOneCollectionAndNoMore(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	KeepSpares()
	defer keeping.Store(false)
	survives := func(collections int) bool {
		used := Take(3 << 20)
		used.Bytes[0] = 1
		used.Release()
		for range collections {
			runtime.GC()
		}
		return Take(3 << 20).Bytes[0] == 1
	}
	// Under the race detector, a sync.Pool drops a quarter of what it is given.
	survived := false
	for range 30 {
		survived = survived || survives(1)
	}
	require.True(t, survived)
	require.False(t, survives(2))
}

func TestAKeptSpareServesDownToHalfItsSize(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	KeepSpares()
	defer keeping.Store(false)
	first := Take(32 << 20)
	first.Release()
	require.NotSame(t, first, Take(16<<20-1))
	require.Same(t, first, Take(16<<20))
}
