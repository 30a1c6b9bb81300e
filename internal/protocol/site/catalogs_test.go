package site

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
)

func founded(cells, hosts int) *Map {
	m := &Map{}
	for at := range uint32(vault.Sites) {
		for i := range cells * 8 {
			m.Nodes = append(m.Nodes, &Node{Site: at, Cell: uint32(i % cells), Address: fmt.Sprintf("h%d-%d:%d", at, i*hosts/(cells*8), i)})
		}
	}
	m.FoundCells(cells)
	return m
}

func TestCatalogCellsFollowTheClustersSize(t *testing.T) {
	for _, want := range []struct{ cells, hosts, catalogs int }{
		{1, 8, 1}, {2, 1, 1}, {2, 9, 2}, {8, 64, 8}, {50, 1, 1}, {50, 40, 5}, {50, 400, 8}, {128, 1, 4}, {128, 1024, 16},
	} {
		m := founded(want.cells, want.hosts)
		require.Len(t, m.OpenCells(), want.catalogs, "%+v", want)
		for id, cell := range m.Cells {
			require.True(t, cell.TakesPacks())
			require.False(t, m.NeedsAsCatalog(vault.CellID(id)))
		}
	}
	m := founded(6, 16)
	m.Nodes = founded(6, 32).Nodes
	for range 3 {
		for id := range vault.CellID(6) {
			if m.NeedsAsCatalog(id) {
				m.OpenCatalog(id)
			}
		}
	}
	require.Len(t, m.OpenCells(), 4)

	for chosen, want := range map[uint32]int{1: 4, 5: 5, 100: 6} {
		m.Settings = &Settings{CatalogCells: chosen}
		m.FoundCells(6)
		require.Len(t, m.OpenCells(), want)
	}
}

func TestCatalogCellsShareNoHostIfTheyNeedNot(t *testing.T) {
	m, hosts := founded(62, 20), map[string]bool{}
	for _, cell := range m.OpenCells() {
		for _, n := range m.Members(0, cell) {
			hosts[n.Host()] = true
		}
	}
	require.Contains(t, m.OpenCells(), vault.CellID(0))
	require.Len(t, hosts, 16)
}

func TestASourceCanBeFoundWhereverItStarted(t *testing.T) {
	m, started := founded(8, 1), map[string][]vault.CellID{}
	for _, next := range []vault.CellID{2, 5, 3, 7, 4} {
		for i := range 200 {
			source := fmt.Sprint("laptop-", i)
			started[source] = slices.Compact(slices.Insert(started[source], 0, m.CellFor(source)))
			require.Equal(t, started[source], m.CellsFor(source))
		}
		m.OpenCatalog(next)
	}
}

func TestOnlyAnOlderClusterLooksForMovedSources(t *testing.T) {
	older, young := founded(8, 64), founded(8, 64)
	young.Settings = DefaultSettings()
	asked := 0
	for i := range 100 {
		source := fmt.Sprint("laptop-", i)
		require.Equal(t, []vault.CellID{young.CellFor(source)}, young.MayHaveHeld(source))
		require.Contains(t, older.MayHaveHeld(source), vault.CellID(0))
		asked += len(older.MayHaveHeld(source))
	}
	require.Greater(t, asked, 200)
}
