//go:build unix

package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/client/cache"
)

func TestUploadsThatRaceLeaveOneCopy(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "1KiB", "--wan-rtt", "20ms")

	t.Run("small backups of the same new files at both sites", func(t *testing.T) {
		c, folder := c.In(t), e2e.MakeTree(t, 52, 6, 8<<10)
		ids := make([]client.BackupID, 24)
		var group errgroup.Group
		for i := range ids {
			one, err := client.Open(c.Config, client.Options{Site: []string{"east", "west"}[i%2], Cache: cache.None{}})
			require.NoError(t, err)
			defer one.Close()
			group.Go(func() error {
				result, err := one.Backup(t.Context(), client.Paths(folder), client.BackupOptions{Source: fmt.Sprint("racer-", i)})
				if err == nil {
					ids[i] = result.ID
				}
				return err
			})
		}
		require.NoError(t, group.Wait())
		c.OK("gc", "--wait")
		for _, site := range c.Status().Sites {
			require.Zero(t, site.DuplicateChunks)
			require.Zero(t, site.OpenUploads)
		}
		for _, id := range ids {
			c.Restores(id.String(), folder)
		}
	})
}
