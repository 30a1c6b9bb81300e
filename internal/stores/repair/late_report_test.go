package repair_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/tools/packstest"
)

func TestLI10_NodesThatAnswerLateAreNotReportedToLackTheirShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := packstest.New(t, 1)
		c.Store(0, 10, 1000)
		report := func(delay time.Duration) *api.CellReport {
			for _, n := range c.Nodes[1:packstest.CellNodes] {
				n.Delay.Store(int64(delay))
			}
			got := &api.NodeReport{Cell: new(api.CellReport)}
			c.Nodes[0].Repair.Report(got)
			return got.Cell
		}
		late := report(2 * time.Second)
		require.Zero(t, late.DegradedPacks)
		require.Zero(t, late.WorstMissingShards)
		require.EqualValues(t, 1, report(time.Minute).DegradedPacks, "nodes that do not answer count for nothing")
	})
}
