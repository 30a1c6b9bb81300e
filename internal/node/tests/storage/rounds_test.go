//go:build unix

package storage_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// oneCatalog puts all of a site's cells on eight hosts, where only the first has a catalog.
func oneCatalog(m *site.Map) {
	for _, cell := range m.Cells[1:] {
		*cell = site.Cell{Joining: true, HoldsPacks: true}
	}
	for i, n := range m.Nodes {
		n.Address = fmt.Sprintf("host-%d-%d:%d", n.Site, i%config.MinCellNodes, 1+n.Cell)
	}
}

// holdersByCell returns the holders of one pack in each of east's cells that has any.
func holdersByCell(n *nodetest.Nightly) (cells [][]*nodetest.Machine) {
	time.Sleep(time.Second) // a backup does not wait for every node to apply it
	for first := 0; first < len(n.Site(0)); first += config.MinCellNodes {
		n.View(n.Site(0)[first], func(r rsm.Reader) {
			for p := range packdir.Stored(r) {
				var machines []*nodetest.Machine
				for _, id := range p.Stripe.Nodes {
					machines = append(machines, n.Machines[id-1])
				}
				cells = append(cells, machines)
				break
			}
		})
	}
	return cells
}

func TestR19_RoundsOutliveTheirCollectorAndFindLostDisks(t *testing.T) {
	nodetest.WithSteeredMap(t, 6, oneCatalog, func(t *testing.T, s *nodetest.Steered) {
		n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{FileBytes: 8 << 10}}
		for len(holdersByCell(n)) < 5 { // each source puts its own file in its own cell
			n.Folder.Files++
			n.MustBackUp(fmt.Sprint("laptop-", n.Folder.Files))
		}
		var rounds atomic.Int64
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "claim.round" {
				rounds.Add(1)
			}
			return stopCopying(h)
		})
		n.MustBackUp("server")
		require.NotZero(t, rounds.Load())

		s.Halt(n.Site(0)[config.MinCellNodes-1:][:1])
		require.Less(t, n.MustBackUp("server").NewBytes, uint64(n.Folder.FileBytes/2))

		empty(n, holdersByCell(n)[4][:vault.CellFailures+1])
		time.Sleep(5 * time.Second)
		inheriting, reusing := n.MustBackUp("server"), n.MustBackUp("another")
		n.Halt(n.Site(1))
		s.Steer(nil) // stopCopying also keeps east's cells from reading each other
		require.NoError(t, n.ReadAt("east", inheriting.ID))
		require.NoError(t, n.ReadAt("east", reusing.ID))
	})
}
