package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeFrameHoldsLittleMoreThanItIsChargedFor(t *testing.T) {
	for size := MaxMessageBytes + headerBytes + maxMethodBytes; size > 0; size -= 1 + size/1000 {
		f := allocate(size)
		require.Equal(t, size, len(f.bytes))
		if size > bulkBytes {
			require.LessOrEqual(t, cap(f.bytes), size+size/4)
		}
		f.release()
	}
}
