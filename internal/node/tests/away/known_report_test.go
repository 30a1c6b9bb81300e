//go:build unix

package away_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_V12_TheDashboardLeavesOutAHoldOnAParkedBackup(t *testing.T) {
	var listed bool
	withSites(t, 1, func(t *testing.T, c twoSites) {
		c.stop(east)
		id := c.parkNoise("west", "web", 1)
		_, err := c.Client("west").Hold(c.ctx, id, "court", "Order of 4 May")
		require.ErrorIs(t, err, client.OneSite)

		made, err := report.MakeWithCatalogue(c.ctx, c.Client("west"), report.LastDay, time.UTC)
		require.NoError(t, err)
		require.Len(t, made.Catalogue.Parked, 1)
		require.Len(t, made.Catalogue.Parked[0].Holds, 1, "the cluster knows of the hold")
		listed = len(made.Catalogue.Holds) == 1 && len(made.Catalogue.Held) == 1
	})
	knowntest.Expect(t, listed, "the lists of holds and of held backups include a parked backup's hold")
}
