package shapes_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East loses cell 0 and west cell 1, and east's cell 1 then restarts, with no twin to compare itself with.
func TestNO6_CellsThatAreLostCrosswiseAreReplacedWithoutAWaiver(t *testing.T) {
	t.Parallel()
	nodetest.WithTwoCells(t, func(t *testing.T, c nodetest.TwoCells) {
		const n = config.MinCellNodes
		saved := []client.BackupID{c.Save("east", c.Source)}
		for i := range 6 {
			saved = append(saved, c.Save("east", fmt.Sprint("ward", i)))
		}
		c.Halt(slices.Concat(c.First[:n], c.Second))
		c.Boot(c.Second[:n])
		time.Sleep(nodetest.SettleTime)

		added := c.Reshape(c.WithNodes(&client.Reshaping{Lost: true}, nodetest.East, 0, n))
		c.BootAndSettle(added)
		c.Boot(c.Reshape(c.WithNodes(&client.Reshaping{Lost: true}, nodetest.West, 1, n)))
		c.Healthy()
		for _, id := range saved {
			for _, name := range nodetest.SiteNames {
				require.NoError(t, c.ReadAt(name, id))
			}
		}
	})
}
