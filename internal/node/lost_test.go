package node_test

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/shard"
)

func TestLostChunksAreSentAgainThoughNobodyRunsACheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newSettledCluster(t)
		defer c.close()
		c.saveVictim("first")
		c.restart(c.machines, func() {
			for _, m := range c.machines {
				store, err := shard.OpenStore(shard.StoreConfig{FS: m.disk, Dir: shardDir, Logger: slog.New(slog.DiscardHandler)})
				require.NoError(t, err)
				holdsTheTree := func(h shard.Held) bool { return h.Bytes < victimBytes/8 }
				store.Remove(slices.DeleteFunc(store.List(), holdsTheTree))
				_, err = store.Compact(t.Context(), nil, shard.Squeeze)
				require.NoError(t, err)
				require.NoError(t, store.Close())
			}
		})
		time.Sleep(time.Minute)
		status, err := c.client("").Status(t.Context())
		require.NoError(t, err)
		require.NotZero(t, status.Sites[0].LostPacks)

		again := c.saveVictim("first")
		for _, name := range siteNames {
			c.restoresVictim(name, again.ID)
		}
	})
}
