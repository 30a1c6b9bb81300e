package cell

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestTheLargestMapsReachEveryMemberAndOutlastPowerLoss(t *testing.T) {
	key := []byte{byte(rsm.Settings)}
	keep := func(store rsm.Writer, _ *rsm.Entry, command []byte) ([]byte, error) {
		store.Set(key, slices.Clone(command))
		return nil, nil
	}
	scenario(t, 3, func(config *Config) { config.Machines[rsm.Settings] = keep }, func(t *testing.T, c *cluster) {
		followers := without(c.hosts, c.leader())
		c.crash(followers[1])
		var last []byte
		for version := range byte(3) {
			last = bytes.Repeat([]byte{version}, rsm.Settings.MaxCommand())
			_, err := followers[0].cell().Propose(t.Context(), rsm.Settings, last)
			require.NoError(t, err)
		}
		_, err := followers[0].cell().Propose(t.Context(), rsm.Catalog, last)
		require.ErrorIs(t, err, vault.Invalid)
		c.start(followers[1])
		c.settle()
		c.crash(c.hosts...)
		c.start(c.hosts...)
		c.settle()
		for _, h := range c.hosts {
			require.NoError(t, h.cell().Barrier(t.Context()))
			h.cell().View(func(r rsm.Reader) { require.True(t, bytes.Equal(last, r.Get(key))) })
		}
	})
}
