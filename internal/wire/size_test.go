package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeFrameHoldsLittleMoreThanItIsChargedFor(t *testing.T) {
	capacities := map[*framePool]int{}
	for size := 1; size <= MaxMessageBytes+headerBytes+maxMethodBytes; size += 1 + size/1000 {
		pool, capacity := poolFor(size)
		require.GreaterOrEqual(t, capacity, size)
		if size > bulkBytes {
			require.LessOrEqual(t, capacity, size+size/8)
		}
		if known, ok := capacities[pool]; ok {
			require.Equal(t, known, capacity, "one pool holds two sizes")
		}
		capacities[pool] = capacity
		back, _ := poolFor(capacity)
		require.Same(t, pool, back)
	}
}
