//go:build unix

package oldcells_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestABackupRestoresWithDifferentCellsDownAtEachSite(t *testing.T) {
	for name, down := range map[string]int{"gone": config.MinCellNodes, "without a quorum": 5} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSteered(t, 2, func(t *testing.T, s *nodetest.Steered) {
				n := &nodetest.Nightly{Steered: s, Folder: nodetest.Archive{Files: 0, FileBytes: 600 << 10}}
				n.Spread("server")
				id := n.MustBackUp("server").ID
				own, other := int(id.Cell())*config.MinCellNodes, int(1-id.Cell())*config.MinCellNodes
				s.Halt(s.Site(0)[own:][:down])
				s.Halt(s.Site(1)[other:][:down])
				time.Sleep(nodetest.SettleTime)
				require.ErrorIs(t, s.ReadAt("west", id), client.Unavailable, "a restore that is tied to a site read the other")
				require.NoError(t, s.ReadAt("", id))
			})
		})
	}
}
