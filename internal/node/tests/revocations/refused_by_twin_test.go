package revocations_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// East is on images of whole machines from before both. The client reaches west, which tells it nothing but that it is refused.
func TestR16_ARevokedCredentialGetsNoOldAnswerWhileItReachesASiteThatKnowsBetter(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		laptop, id := c.Issue("laptop", client.RoleSource)[nodetest.East], c.Save("east", "laptop")
		nodetest.RestartCutOff(c.Steered, func() {
			require.NoError(t, c.Erase(id))
			require.NoError(t, c.Revoke(""))
		})
		require.ErrorIs(t, laptop.WriteTar(c.Ctx, io.Discard, id, client.ReadOptions{}, nil), client.Denied)
		require.ErrorIs(t, c.ListAs(laptop), client.Denied)
	})
}
