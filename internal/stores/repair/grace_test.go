package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALoneSilentNodeWithMuchToRebuildIsWaitedFor(t *testing.T) {
	for _, test := range []struct {
		chunkBytes uint64
		gone       int
		want       time.Duration
	}{
		{0, 0, deadGrace},
		{100 << 20, 1, deadGrace},
		{1200 << 20, 1, 50 * time.Second},
		{1200 << 20, 2, deadGrace},
		{140 << 40, 1, longestGrace},
		{140 << 40, 2, deadGrace},
	} {
		require.Equal(t, test.want, graceFor(test.chunkBytes, 12, test.gone), test)
	}
}
