package settings_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/tools/testnet"
)

func TestR20_OnlyACell0ThatHasCaughtUpConfirmsTheMap(t *testing.T) {
	simulate(t, func(t *testing.T, _ *testnet.Net, nodes []*node) {
		asking := nodes[len(nodes)-1]
		for _, cell := range [][]*node{nodes[:2], nodes[2:4]} {
			require.NoError(t, asking.Confirm(t.Context()))
			cell[0].behind.Store(true)
			cell[1].behind.Store(true)
		}
		require.ErrorIs(t, asking.Confirm(t.Context()), vault.Unavailable)
	})
}
