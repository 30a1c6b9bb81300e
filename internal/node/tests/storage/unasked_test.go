package storage_test

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/bench/fleet"
	"github.com/lockvault/lockvault/internal/tools/bench/stage"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR4_ASmallChangeIsSentUnaskedAndStillStoredOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t)
		defer c.Close()
		own := c.Client(nodetest.SiteNames[0])
		require.NoError(t, own.WaitHealthy(t.Context(), nodetest.Patience))
		const size = 6 << 10
		backUp := func(source string, seeds ...uint64) *client.BackupResult {
			m := fleet.New(1, 0, fleet.Databases).Machines[0]
			m.Files = nil
			for _, seed := range seeds {
				m.Files = append(m.Files, fleet.File{Path: fmt.Sprint(seed), Data: nodetest.NoiseBytes(seed, size), Inode: 100 + seed, Night: 1})
			}
			result, err := own.Backup(t.Context(), client.FromFS(m), client.BackupOptions{Source: source})
			require.NoError(t, err)
			require.Zero(t, result.Retries)
			_, err = stage.Verify(t.Context(), c.Client(nodetest.SiteNames[1]), &stage.Saved{ID: result.ID, Machine: m, Digest: m.Digest()}, client.ReadOptions{})
			require.NoError(t, err)
			return result
		}
		backUp("other", 1, 3, 5)
		backUp("laptop", 0)

		some := backUp("laptop", 0, 1, 2, 3)
		require.Greater(t, some.SentBytes, uint64(3*size))
		require.InDelta(t, size, some.NewBytes, size/2)
		all := backUp("laptop", 0, 1, 2, 3, 5)
		require.Greater(t, all.SentBytes, uint64(size))
		require.Less(t, all.NewBytes, uint64(size/2))

		status, err := own.Status(t.Context())
		require.NoError(t, err)
		require.Zero(t, status.Sites[0].DuplicateChunks)
	})
}
