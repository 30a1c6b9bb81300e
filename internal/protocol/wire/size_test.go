package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeFrameHoldsLittleMoreThanItIsChargedFor(t *testing.T) {
	for size := MaxMessageBytes + headerBytes + maxMethodBytes; size > 0; size -= 1 + size/1000 {
		f := newFrame(header{size: max(size-headerBytes, 0)}, "")
		require.Equal(t, max(size, headerBytes), len(f.Bytes))
		if size > bulkBytes {
			require.LessOrEqual(t, cap(f.Bytes), size+size/4)
		}
		f.release()
	}
}
