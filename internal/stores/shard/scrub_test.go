package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

func TestTheScrubGivesWayToReadsAndStillEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards = 8
		s := open(t, vfs.NewMem(), testDir)
		for number := range shards {
			mustPut(t, s, number, scrubStep)
		}
		key, _ := mustPut(t, s, shards, 100)
		scrub := func(reading bool) time.Duration {
			began, done := time.Now(), make(chan struct{})
			go func() {
				defer close(done)
				assert.NoError(t, s.Scrub(t.Context(), func(vault.PackID) refset.Slots { return slices.Clone(firstSlot) }))
			}()
			for {
				select {
				case <-done:
					return time.Since(began)
				case <-time.After(10 * time.Millisecond):
					if reading {
						read(t, s, key, firstSlot)
					}
				}
			}
		}
		require.Less(t, scrub(false), time.Second)
		require.GreaterOrEqual(t, scrub(true), shards*scrubPatience)
	})
}

func TestDataShardsSpreadEvenlyThoughANodeIsOftenPassedOver(t *testing.T) {
	c, random, given := NewCell(nil), rand.New(rand.NewPCG(1, 1)), make([]int, 8)
	for i := range 1000 {
		var nodes []*site.Node
		for _, id := range random.Perm(len(given)) {
			if id > 0 || i%100 >= 25 {
				nodes = append(nodes, &site.Node{Id: uint32(id)})
			}
		}
		c.dataFirst(nodes[:vault.PackShards], pack.Narrow, 1<<20)
		for _, node := range nodes[:vault.PackDataShards] {
			given[node.Id]++
		}
	}
	require.Less(t, slices.Max(given)-slices.Min(given), 15, given)
}
