package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyNodeWithASmallHeapGathersMoreGarbage(t *testing.T) {
	const mib = 1 << 20
	require.Equal(t, 100, gcPercent(64*mib, time.Minute, 64*mib), "idle")
	require.Equal(t, 400, gcPercent(256*mib, time.Second, 64*mib), "busy")
	require.Equal(t, 800, gcPercent(4096*mib, time.Second, 64*mib), "at the limit")
	require.Equal(t, 200, gcPercent(64*mib, time.Millisecond, 64*mib), "a burst")
	require.Equal(t, 100, gcPercent(4096*mib, time.Second, 1024*mib), "a large heap")
}
