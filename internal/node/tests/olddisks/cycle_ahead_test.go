package olddisks_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// A site that is refilled counts its cycles from 1 again, and one of its cells then gets its earlier disks back.
func TestR16_ASiteGoesOnFromTheCycleOfACellThatIsAhead(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		ctx, west, id := t.Context(), c.Site(1), c.SaveVictim(c.Source).ID
		collect := func() {
			_, err := c.Admin.GC(ctx)
			require.NoError(t, err)
		}
		for range 10 {
			collect()
		}
		c.Halt(west)
		earlier, second := c.SwapData(west, nil)[config.MinCellNodes:], west[config.MinCellNodes:]
		c.Boot(west)
		c.Healthy()
		c.Halt(second)
		c.SwapData(second, earlier)
		c.Boot(second)
		c.Healthy()
		time.Sleep(time.Second)

		var epoch vault.Cycle
		c.ViewCurrent(second[0], func(r rsm.Reader) { epoch = catalog.Epoch(r) })
		c.ViewCurrent(west[0], func(r rsm.Reader) {
			require.GreaterOrEqual(t, packdir.Cycle(r), epoch, "cell 0 would answer no claim of the other's uploads")
		})
		_, err := c.Admin.Erase(ctx, id)
		require.NoError(t, err)
		collect()
		status, err := c.Admin.Status(ctx)
		require.NoError(t, err)
		require.Zero(t, status.Sites[1].Chunks)
	})
}
