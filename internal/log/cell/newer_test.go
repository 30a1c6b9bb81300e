package cell

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

func TestACommandOfANewerFormatStopsTheReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, func(config *Config) { config.Machines[rsm.Catalog] = catalog.Apply })
		c.start(c.hosts...)
		p := c.hosts[0].process.Load()
		<-p.cell.CaughtUp()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := p.cell.Propose(ctx, rsm.Catalog, []byte{200})
		require.Error(t, err)
		synctest.Wait()
		require.NotEmpty(t, p.ended, "the replica has passed over the command")
		require.ErrorIs(t, <-p.ended, rsm.ErrNewerFormat)
	})
}
