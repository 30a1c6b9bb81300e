package index_test

import (
	"testing"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/index"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

func TestKnownBug_T40_APackThatWasNeverStoredCountsAsDuplicates(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		ids, _ := c.store(100)
		c.nodes[0].index.Publish(t.Context(), ids, c.pack(1, ids))
		time.Sleep(index.Grace / 2)
		var duplicates uint64
		for _, n := range c.nodes {
			report := new(api.NodeReport)
			n.index.Report(report)
			duplicates += report.DuplicateChunks
		}
		settle()
		c.requireCounts(100, 0)
		knowntest.Expect(t, duplicates == 0, "duplicate_chunks counts only second copies that are stored")
	})
}
