//go:build unix

package shapes_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestAnotherNodeWithTheSameIDAndAddressIsNoRepeat(t *testing.T) {
	t.Parallel()
	nodetest.WithSteered(t, 1, func(t *testing.T, s *nodetest.Steered) {
		admin, change := s.Client(""), s.WithNodes(new(client.Reshaping), 0, 0, 1)
		change.Add[0].Disk = []byte{1}
		for range 2 {
			_, err := admin.Reshape(t.Context(), change)
			require.NoError(t, err)
		}
		for _, edit := range []func(*site.Node){
			func(n *site.Node) { n.Disk = []byte{2} }, func(n *site.Node) { n.Rack = "b" }, func(n *site.Node) { n.Site = 1 },
		} {
			rival := change.CloneVT()
			edit(rival.Add[0])
			_, err := admin.Reshape(t.Context(), rival)
			require.ErrorContains(t, err, "changed meanwhile")
		}
	})
}
