//go:build unix

package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/e2e"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
)

func TestUploadsThatRaceLeaveOneCopy(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, "--chunk-size", "1KiB", "--wan-rtt", "20ms")

	t.Run("R4_refs given ahead count only once they have won and are durable", func(t *testing.T) {
		c, content := c.In(t), e2e.RandomBytes(51, 900)
		winner, loser, stranger := beginRaw(c, "winner"), beginRaw(c, "loser"), beginRaw(c, "stranger")
		defer loser.abort()
		defer stranger.abort()
		winner.ahead, loser.ahead, stranger.ahead = true, true, true
		won, grant := winner.put(content)
		require.Empty(t, grant)
		require.ErrorIs(t, stranger.commit(nil, won), vault.Stale)
		require.NoError(t, winner.commit(nil, won))
		lost, _ := loser.put(content)
		require.ErrorIs(t, loser.commit(nil, lost), vault.Stale)
		require.Equal(t, string(content), c.OK("cat", winner.name(), "file", "--site", "west"))
	})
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
