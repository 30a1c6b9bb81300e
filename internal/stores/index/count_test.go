package index_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/stores/index"
)

func TestAPackThatWasNeverStoredAddsNoDuplicates(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, _ := c.store(100)
		c.nodes[0].index.Publish(t.Context(), ids, c.pack(1, ids))
		time.Sleep(index.Grace / 2)
		c.requireCounts(100, 0)
		settle()
		c.requireCounts(100, 0)
	})
}

func TestAReportOfManyDuplicatesAsksNobody(t *testing.T) {
	withStandby(t, nil, func(t *testing.T, c *cluster) {
		ids, _ := c.store(4000)
		for range 2 {
			c.nodes[0].index.Publish(t.Context(), ids, c.register(c.pack(0, ids)))
		}
		settle()
		c.traffic.reset()
		c.requireCounts(12_000, 8000)
		require.Zero(t, c.traffic.checked.Load())
	})
}
