package huge

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASpareIsGivenOutOnceAndOutlivesNoCollection(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var pool Pool[[]byte]
	first := pool.Get()
	*first = Make(3 << 20)
	require.Len(t, *first, 3<<20)
	pool.Put(first)
	require.Same(t, first, pool.Get())
	require.Empty(t, *pool.Get())

	pool.Put(new(Make(3 << 20)))
	runtime.GC()
	require.Empty(t, *pool.Get())
}
