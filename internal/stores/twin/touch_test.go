package twin

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Over a suspension the wall clock moves on, and the monotonic one does not.
func TestR8_ANodeThatWakesFromSuspensionIsOutOfTouch(t *testing.T) {
	simulate(t, func(r *rig) {
		node := r.at(east)
		ctx, stop := context.WithCancel(r.Context())
		defer stop()
		go node.KeepInTouch(ctx)
		time.Sleep(touchGap / 2)
		require.True(r, node.Vouched())
		node.config.Clock.SetOffset(time.Hour)
		require.False(r, node.Vouched())
		time.Sleep(touchGap)
		require.True(r, node.Vouched())
	})
}
