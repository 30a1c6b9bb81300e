package loneholds_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestF180_ExpiryWaitsForAllTheTimeThatCellZeroWasFrozen(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		const frozenFor = 37 * time.Second
		ctx, thawed := t.Context(), make(chan struct{})
		time.Sleep(nodetest.SettleTime)
		_, err := c.Admin.Backup(ctx, nodetest.Text("a"), client.BackupOptions{Source: c.Source, Keep: client.Span{Duration: 20 * time.Second}})
		require.NoError(t, err)
		c.Steer(func(call *nodetest.HeldCall) error {
			if strings.HasPrefix(call.Method, "settings.") {
				return call.Until(thawed)
			}
			return call.Send()
		})
		time.Sleep(frozenFor)
		close(thawed)
		back := time.Now()
		c.Await("the backup expires", func() bool { return len(nodetest.Collect(t, c.Admin.List(ctx, c.Source))) == 0 })
		require.Greater(t, time.Since(back), frozenFor-time.Second)
	})
}
