package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// siteOf returns a site of one cell, whose nodes are numbered from first and all give one report, which is nil if they are down.
func siteOf(name string, first int, report *api.NodeReport) *api.SiteStatus {
	cell := new(api.CellStatus)
	for i := range 8 {
		cell.Nodes = append(cell.Nodes, &api.NodeStatus{Name: fmt.Sprintf("%s-%d", name, first+i), Report: report})
	}
	return &api.SiteStatus{Name: name, Cells: []*api.CellStatus{cell}}
}

func adviceFor(sites ...*api.SiteStatus) *Advice {
	return Judge(&api.StatusReply{Sites: sites}, time.Now()).Advice
}

func TestTheAdviceForASilentSiteNamesItsNodesAndWarnsOfReplacedOnes(t *testing.T) {
	serving := &api.NodeReport{CaughtUp: true, Cell: &api.CellReport{LiveVoters: 7, Backups: 1}}
	first := adviceFor(siteOf("east", 16, nil), siteOf("west", 8, serving)).Steps[0]
	require.Contains(t, first, "Start the nodes of east")
	require.Contains(t, first, "east-16, east-17")
	require.Contains(t, first, "Start no node that has been replaced")
	require.Contains(t, first, "A site is lost")
}

func TestAHalfStartedClusterThatShowsNoBackupIsCalledNeitherSafeNorAtRisk(t *testing.T) {
	const unknown, atRisk = "Whether data is at risk is not known: east serves nothing yet, and west does not answer", "Data is at risk"
	blank, away := siteOf("east", 0, new(api.NodeReport)), siteOf("west", 8, nil)
	partly := blank.CloneVT()
	partly.Cells[0].Nodes[0].Report = nil
	for name, row := range map[string]struct {
		first, second *api.SiteStatus
		want          string
	}{
		"a new cluster":           {blank, away, unknown},
		"in the other order":      {away, blank, unknown},
		"the site has keys":       {siteOf("east", 0, &api.NodeReport{KeySlots: 1}), away, atRisk},
		"it is on old disks":      {siteOf("east", 0, &api.NodeReport{OldDisks: true}), away, atRisk},
		"it serves":               {siteOf("east", 0, &api.NodeReport{Cell: &api.CellReport{LiveVoters: 7, Backups: 1}}), away, atRisk},
		"one of its nodes is off": {partly, away, atRisk},
		"both sites answer":       {blank, siteOf("west", 8, new(api.NodeReport)), atRisk},
	} {
		advice := adviceFor(row.first, row.second)
		require.Contains(t, advice.Risk, row.want, name)
		require.True(t, advice.AtRisk, "%s: emptied disks look like new ones", name)
	}
}
