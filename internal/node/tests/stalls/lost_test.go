package stalls_test

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/shard"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestLostChunksAreSentAgainThoughNobodyRunsACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewSettledCluster(t)
		defer c.Close()
		c.SaveVictim("first")
		c.Restart(c.Machines, func() {
			for _, m := range c.Machines {
				store, err := shard.OpenStore(shard.StoreConfig{FS: m.Disk, Dir: nodetest.ShardDir, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				holdsTheTree := func(h shard.Held) bool { return h.Bytes < nodetest.VictimBytes/8 }
				store.Remove(slices.DeleteFunc(store.List(), holdsTheTree))
				_, err = store.Compact(t.Context(), nil, shard.Squeeze)
				require.NoError(t, err)
				require.NoError(t, store.Close())
			}
		})
		time.Sleep(time.Minute)
		status, err := c.Client("").Status(t.Context())
		require.NoError(t, err)
		require.NotZero(t, status.Sites[0].LostPacks)

		again := c.SaveVictim("first")
		for _, name := range nodetest.SiteNames {
			c.RestoresVictim(name, again.ID)
		}
	})
}
