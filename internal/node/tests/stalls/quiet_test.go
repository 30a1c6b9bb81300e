package stalls_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// withoutCatalog puts two cells on the same eight hosts, where the second is given no catalog.
func withoutCatalog(m *site.Map) {
	*m.Cells[1] = site.Cell{Joining: true, HoldsPacks: true}
	for i, n := range m.Nodes {
		n.Address = fmt.Sprintf("host-%d-%d:%d", n.Site, i%config.MinCellNodes, 1+n.Cell)
	}
}

func TestACellWithoutACatalogSeldomCallsItsTwin(t *testing.T) {
	nodetest.WithSteeredMap(t, 2, withoutCatalog, func(t *testing.T, s *nodetest.Steered) {
		const seconds, nodes = 30, 2 * config.MinCellNodes
		var calls [2]atomic.Int64
		s.Steer(func(h *nodetest.HeldCall) error {
			if h.Method == "twin.touch" || h.Method == "node.hail" {
				calls[h.From.Config.Self().Cell].Add(1)
			}
			return h.Send()
		})
		time.Sleep(seconds * time.Second)
		require.InDelta(t, seconds*nodes, calls[0].Load(), nodes)
		require.InDelta(t, seconds*nodes/10, calls[1].Load(), nodes)
	})
}
