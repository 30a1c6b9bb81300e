package lastgood_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestN60_AnotherJobInBetweenHasNoFileReadAgain(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		read := func() uint64 {
			result, err := c.Client("east").Backup(c.Ctx, client.FromFS(ownCharts), client.BackupOptions{Source: "ward"})
			require.NoError(t, err)
			return result.ReadBytes
		}
		require.Positive(t, read())
		time.Sleep(time.Second) // for every replica to know of it
		require.Zero(t, read())
		save(c, "east", nodetest.Text("dump"))
		require.Zero(t, read())
	})
}
