package health

import (
	"slices"
	"strings"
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

func TestErasuresAreNotSaidToWorkWithThreeNodesOfACellDown(t *testing.T) {
	works := func(down int) string {
		cell := &api.CellStatus{TwinAnswers: true}
		for i := range 10 {
			if cell.Nodes = append(cell.Nodes, new(api.NodeStatus)); i >= down {
				cell.Nodes[i].Report = &api.NodeReport{CaughtUp: true, FreeBytes: 1 << 40, Cell: &api.CellReport{LiveVoters: 7, Backups: 1}}
			}
		}
		site := &api.SiteStatus{Cells: []*api.CellStatus{cell}}
		return Judge(&api.StatusReply{Sites: []*api.SiteStatus{site, site}}, time.Now()).Advice.Works
	}
	require.Contains(t, works(2), "erasures work")
	require.Contains(t, works(3), "New backups and locks work. Erasures and redactions cannot be completed")
}

func TestNoRestoreIsPromisedAcrossALinkThatIsCutForSomeCells(t *testing.T) {
	works := func(secondCellLinked bool) string {
		cell := func(missingShards uint32, linked bool) *api.CellStatus {
			report := &api.NodeReport{CaughtUp: true, FreeBytes: 1 << 40, Cell: &api.CellReport{LiveVoters: 7, WorstMissingShards: missingShards}}
			return &api.CellStatus{TwinAnswers: linked, Nodes: slices.Repeat([]*api.NodeStatus{{Report: report}}, 8)}
		}
		return Judge(&api.StatusReply{Sites: []*api.SiteStatus{
			{Cells: []*api.CellStatus{cell(3, true), cell(0, secondCellLinked)}},
			{Cells: []*api.CellStatus{cell(0, true), cell(3, secondCellLinked)}},
		}}, time.Now()).Advice.Works
	}
	require.Contains(t, works(true), "Every backup can be restored")
	require.Contains(t, works(false), "cannot be restored while the link is down")
}

func TestErasuresAreNotSaidToWorkWithThreeStateFoldersFailed(t *testing.T) {
	works := func(failed int) string {
		cell := &api.CellStatus{TwinAnswers: true}
		for i := range 8 {
			cell.Nodes = append(cell.Nodes, &api.NodeStatus{Report: &api.NodeReport{
				CaughtUp: true, FreeBytes: 1 << 40, Unmarked: i < failed, Problems: []string{"some"}, Cell: &api.CellReport{LiveVoters: 7, Backups: 1},
			}})
		}
		site := &api.SiteStatus{Cells: []*api.CellStatus{cell}}
		return Judge(&api.StatusReply{Sites: []*api.SiteStatus{site, site}}, time.Now()).Advice.Works
	}
	require.Contains(t, works(2), "erasures work")
	require.Contains(t, works(3), "Erasures and redactions cannot be completed")
}

// stepsFor returns the advice for two cells of twelve, of which so many nodes at the first site are down.
func stepsFor(down int, lead *api.CellReport) string {
	site := func(down int) *api.SiteStatus {
		nodes := slices.Concat(slices.Repeat([]*api.NodeStatus{{}}, down), slices.Repeat([]*api.NodeStatus{{Report: &api.NodeReport{Cell: lead}}}, 12-down))
		return &api.SiteStatus{Cells: []*api.CellStatus{{TwinAnswers: true, Nodes: nodes}}}
	}
	return strings.Join(Judge(&api.StatusReply{Sites: []*api.SiteStatus{site(down), site(0)}}, time.Now()).Advice.Steps, "\n")
}

func TestACellIsNotGivenUpWhileNodesThatMayHaveItsLogAreDown(t *testing.T) {
	require.Contains(t, stepsFor(0, nil), "both hit")
	require.NotContains(t, stepsFor(6, nil), "both hit")
	require.Contains(t, stepsFor(6, nil), "Start the nodes that are down")
}

func TestLostPacksMayYetBeLent(t *testing.T) {
	require.Contains(t, stepsFor(0, &api.CellReport{LiveVoters: 7, LostPacks: 1}), "--lend")
	require.NotContains(t, stepsFor(0, &api.CellReport{LiveVoters: 7, LostKeys: 1}), "--lend")
}

func TestACellThatCatchesUpWithItsTwinIsNotSaidToLackALeaderOrData(t *testing.T) {
	site := func(reports ...*api.NodeReport) *api.SiteStatus {
		status := new(api.SiteStatus)
		for _, first := range reports {
			rest := slices.Repeat([]*api.NodeStatus{{Report: new(api.NodeReport)}}, 7)
			status.Cells = append(status.Cells, &api.CellStatus{TwinAnswers: true, Nodes: append(rest, &api.NodeStatus{Report: first})})
		}
		return status
	}
	judge := func(sites ...*api.SiteStatus) *Cluster { return Judge(&api.StatusReply{Sites: sites}, time.Now()) }
	closed, leaderless := &api.NodeReport{Leader: true}, new(api.NodeReport)

	starting := judge(site(closed), site(closed))
	east := starting.Sites[0]
	require.Equal(t, []int{0}, east.ClosedCells)
	require.Empty(t, east.CellsWithoutLeader)
	require.False(t, east.Serves() || starting.Writable || starting.Healthy)
	require.Equal(t, -1, east.FailuresTolerated)
	require.Contains(t, east.Tolerance(), "not known")
	require.Contains(t, starting.Advice.Risk, "not known yet")
	require.Contains(t, starting.Advice.Works, "Some backups cannot be restored for now")
	require.Len(t, starting.Advice.Steps, 1)
	require.Contains(t, starting.Advice.Steps[0], "Wait")

	mixed := judge(site(closed, closed), site(closed, leaderless))
	require.Equal(t, []int{1}, mixed.Sites[1].CellsWithoutLeader)
	require.Equal(t, "some data is unreadable", mixed.Sites[1].Tolerance())
	require.Contains(t, mixed.Advice.Risk, "Data is at risk")
	require.Contains(t, mixed.Advice.Steps[0], "both hit")
}

func TestKE9_ASiteThatWouldNotOutlastARackIsNotHealthy(t *testing.T) {
	judge := func(crowded bool) *Cluster {
		lead := &api.CellReport{LiveVoters: 7, Crowded: crowded}
		report := &api.NodeReport{CaughtUp: true, FreeBytes: 1 << 40, Cell: lead}
		cell := &api.CellStatus{TwinAnswers: true, Nodes: slices.Repeat([]*api.NodeStatus{{Report: report}}, 8)}
		site := &api.SiteStatus{Cells: []*api.CellStatus{cell}}
		return Judge(&api.StatusReply{Sites: []*api.SiteStatus{site, site}}, time.Now())
	}
	require.True(t, judge(false).Healthy)
	require.Equal(t, 2, judge(false).Sites[0].FailuresTolerated)
	require.Equal(t, Degraded, judge(true).Verdict)
	require.Equal(t, 1, judge(true).Sites[0].FailuresTolerated)
	require.Contains(t, judge(true).Problems[0], "one rack")
}
