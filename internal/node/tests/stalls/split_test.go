package stalls_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestReadsPassTheCutOffNodesOfACellThatIsSplit(t *testing.T) {
	for seed := *nodetest.First; seed < *nodetest.First+*nodetest.Seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { synctest.Test(t, func(t *testing.T) { readDuringASplit(t, seed) }) })
	}
}

// readDuringASplit parts three of a cell's nodes from the other five. Clients and the other site reach them all.
func readDuringASplit(t *testing.T, seed uint64) {
	const (
		backups, size, readers = 8, 40 << 10, 150
		gap, noticed           = 100 * time.Millisecond, 8 * time.Second
	)
	c := nodetest.NewClusterOf(t, nodetest.Shape{SpareNodes: 2})
	defer c.Close()
	require.NoError(t, c.Client("").WaitHealthy(t.Context(), nodetest.Patience))
	var ids []client.BackupID
	for i := range uint64(backups) {
		saved, err := c.Client(nodetest.SiteNames[0]).Backup(t.Context(), nodetest.Noise(i, size), client.BackupOptions{Source: fmt.Sprint("source-", i)})
		require.NoError(t, err)
		ids = append(ids, saved.ID)
	}
	east := slices.Clone(c.Site(0))
	rand.New(rand.NewPCG(seed, 0)).Shuffle(len(east), func(i, j int) { east[i], east[j] = east[j], east[i] })

	var reads sync.WaitGroup
	defer reads.Wait()
	var parted time.Time
	for i := range readers {
		if i == readers/10 {
			parted = time.Now()
			nodetest.Split(east[:3], east[3:])
		}
		late := i > readers/10 && time.Since(parted) > noticed
		anywhere, eastOnly, id := c.Client(""), c.Client(nodetest.SiteNames[0]), ids[i%backups]
		reads.Go(func() {
			// The five have a quorum, so they can list. They may lack three of a backup's six shards.
			began := time.Now()
			_, err := eastOnly.Describe(t.Context(), id)
			if assert.NoError(t, err); late {
				assert.Less(t, time.Since(began), nodetest.LongestStall)
			}
		})
		reads.Go(func() {
			var got bytes.Buffer
			began, options := time.Now(), client.ReadOptions{BytesPerSecond: int64(i%2) * size / 4} // these must renew their leases
			if assert.NoError(t, anywhere.WriteFile(t.Context(), &got, id, "data", options)) {
				assert.True(t, bytes.Equal(nodetest.NoiseBytes(uint64(i%backups), size), got.Bytes()))
			}
			if late && options.BytesPerSecond == 0 {
				assert.Less(t, time.Since(began), 2*nodetest.LongestStall) // two nodes each look for a pack's shards before the twin is asked
			}
		})
		time.Sleep(gap)
	}
}
