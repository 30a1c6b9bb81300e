package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestOneSitesWrongClocksDoNotMoveTheTimeHoweverManyNodesAreDown(t *testing.T) {
	now := time.Date(2031, 5, 4, 8, 0, 0, 0, time.UTC)
	site := func(nodes int, wrong time.Duration) *api.SiteStatus {
		cell := new(api.CellStatus)
		for range nodes {
			cell.Nodes = append(cell.Nodes, &api.NodeStatus{Report: &api.NodeReport{Clock: now.Add(wrong).UnixMilli()}})
		}
		return &api.SiteStatus{Cells: []*api.CellStatus{cell}}
	}
	timeOf := func(own time.Duration, sites ...*api.SiteStatus) time.Time {
		return Judge(&api.StatusReply{Sites: sites}, now.Add(own)).Time.UTC()
	}
	for _, wrong := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		require.Equal(t, now, timeOf(0, site(6, 0), site(8, wrong)), wrong)
		require.Equal(t, now, timeOf(0, site(16, wrong), site(8, 0)), wrong)
		require.Equal(t, now, timeOf(wrong, site(8, 0), site(8, 0)), "this machine's clock is wrong")
		require.Equal(t, now, timeOf(wrong, site(0, 0), site(8, 0)), "and a site is down")
	}
}
