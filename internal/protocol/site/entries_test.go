package site_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// dealt returns a map whose nodes are dealt to cells host by host, as those of a plan are.
func dealt(hosts, disks, cells int) *site.Map {
	m := new(site.Map)
	for s := range uint32(2) {
		for i := range hosts * disks {
			address := fmt.Sprintf("host-%d-%d:%d", s, i/disks, i%disks)
			node := &site.Node{Id: uint32(len(m.Nodes) + 1), Site: s, Cell: uint32(i % cells), Address: address}
			m.Nodes = append(m.Nodes, node)
		}
	}
	m.FoundCells(cells)
	return m
}

func TestEntryNodesAreDealtOverTheHosts(t *testing.T) {
	for _, c := range []struct{ hosts, disks, cells, entries, onHosts int }{
		{hosts: 8, disks: 1, cells: 1, entries: 4, onHosts: 4},
		{hosts: 5, disks: 2, cells: 1, entries: 5, onHosts: 4},
		{hosts: 1, disks: 8, cells: 1, entries: 4, onHosts: 1},
		{hosts: 16, disks: 8, cells: 10, entries: 13, onHosts: 13},
		{hosts: 64, disks: 8, cells: 42, entries: 49, onHosts: 47},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			m := dealt(c.hosts, c.disks, c.cells)
			entries, hosts := 0, map[string]bool{}
			for _, cell := range m.OpenCells() {
				lineup := m.Lineup(0, cell)
				require.ElementsMatch(t, m.Members(0, cell), lineup.Nodes)
				require.NotContains(t, lineup.Entries(), m.Members(0, cell)[0], "the first node tends to lead")
				for _, n := range lineup.Entries() {
					entries++
					hosts[n.Host()] = true
				}
			}
			require.Equal(t, c.entries, entries)
			require.Len(t, hosts, c.onHosts)
			if first := m.Members(0, 0); c.hosts > 1 {
				require.NotContains(t, hosts, first[len(first)-2].Host(), "the hub's host has an entry node")
			}
		})
	}
}

// Clients of earlier releases go by the order of the members, and should meet the others where they can.
func TestACellOfEightHostsKeepsTheOrderOfItsMembers(t *testing.T) {
	m := dealt(8, 1, 1)
	require.Equal(t, m.Members(1, 0), m.Lineup(1, 0).Nodes)
}

func TestAnEntryNodesStandInIsNoEntryNodeAndOnAnotherHost(t *testing.T) {
	for _, m := range []*site.Map{dealt(8, 1, 1), dealt(4, 2, 1), dealt(16, 8, 10)} {
		lineup := m.Lineup(0, 0)
		for first, node := range lineup.Nodes {
			line := lineup.InTurn(first)
			require.ElementsMatch(t, lineup.Nodes, line)
			require.Same(t, node, line[0])
			if slices.Contains(lineup.Entries(), node) {
				require.NotContains(t, lineup.Entries(), line[1])
				require.NotEqual(t, node.Host(), line[1].Host())
			}
		}
	}
}

func TestALineupOfFewNodesHasThemAll(t *testing.T) {
	for nodes := range 7 {
		m := dealt(nodes, 1, 1)
		lineup := m.Lineup(0, 0)
		require.Len(t, lineup.Entries(), min(max(nodes-1, 0), site.LeastEntries))
		for first := range max(nodes, 1) {
			require.ElementsMatch(t, m.Members(0, 0), lineup.InTurn(first))
		}
	}
}

func BenchmarkLineup(b *testing.B) {
	m := dealt(64, 8, 42)
	for b.Loop() {
		m.Lineup(0, 0)
	}
}
