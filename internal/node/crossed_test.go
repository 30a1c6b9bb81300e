//go:build unix

package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/config"
)

func TestABackupRestoresWithDifferentCellsDownAtEachSite(t *testing.T) {
	for name, down := range map[string]int{"gone": config.MinCellNodes, "without a quorum": 5} {
		t.Run(name, func(t *testing.T) {
			withSteered(t, 2, func(t *testing.T, s *steered) {
				n := &nightly{steered: s, folder: archive{0, 600 << 10}}
				n.spread("server")
				id := n.mustBackUp("server").ID
				own, other := int(id.Cell())*config.MinCellNodes, int(1-id.Cell())*config.MinCellNodes
				s.halt(s.site(0)[own:][:down])
				s.halt(s.site(1)[other:][:down])
				time.Sleep(settleTime)
				require.ErrorIs(t, s.readAt("west", id), client.Unavailable, "a restore that is tied to a site read the other")
				require.NoError(t, s.readAt("", id))
			})
		})
	}
}
