package unparking_test

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/bench/history"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestR24_SmallBackupsAreParkedInGroups(t *testing.T) {
	const laptops, size = 24, 10 << 10
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		user := c.Client("east")
		require.NoError(t, user.SetQuota(c.Ctx, client.Quota{Sources: "over", Bytes: 1}))
		c.Cut()
		park := func(source string, seed uint64) (*client.BackupResult, error) {
			options := client.BackupOptions{Source: source, Park: true, Lock: client.Span{Duration: time.Hour}}
			return user.Backup(c.Ctx, history.OneFile(string(nodetest.NoiseBytes(seed, size))), options)
		}
		var all sync.WaitGroup
		var ids [laptops]client.BackupID
		for seed := range uint64(laptops) {
			all.Go(func() {
				if result, err := park(fmt.Sprint("laptop", seed), seed); assert.ErrorIs(t, err, client.OneSite) {
					ids[seed] = result.ID
				}
			})
		}
		_, err := park("over", laptops)
		all.Wait()
		require.ErrorIs(t, err, client.Full)
		require.Less(t, c.Status().Sites[nodetest.East].Packs, uint64(laptops))
		again, err := park("laptop0", 0)
		require.ErrorIs(t, err, client.OneSite)
		require.Less(t, again.SentBytes, uint64(size/2), "it builds on the parked one")
		require.Empty(t, c.Saved("east"))

		c.StopSite(nodetest.East)
		c.BootAndSettle(c.At(nodetest.East))
		c.Heal()
		c.CollectGarbage()
		require.ErrorIs(t, c.Erase(ids[1]), client.Locked)
		c.StopSite(nodetest.East)
		there := c.Client("west")
		for i, id := range append(ids[:], again.ID) {
			var got bytes.Buffer
			require.NoError(t, there.WriteFile(c.Ctx, &got, id, "file", client.ReadOptions{}))
			require.Equal(t, nodetest.NoiseBytes(uint64(i%laptops), size), got.Bytes())
		}
	})
}
