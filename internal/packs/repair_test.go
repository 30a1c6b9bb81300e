package packs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/vault"
)

// One site may reclaim a chunk first. If the other then loses it, its pack is marked lost though no backup lacks anything.
func TestAChunkThatTheTwinHasIsNotLostWithTheRestOfItsPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const west = cellNodes
		c := newCluster(t, 1)
		s := c.store(0, 50, 1000)
		used, struck := s.part(1, 50), c.holders(west, s)[:3]
		c.reclaim(used.refs...)
		c.wipe(struck...)
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.report(west).Cell.LostPacks)

		c.rot(struck...)
		_, err := c.nodes[west].Read(t.Context(), used.refs, Restore)
		require.ErrorIs(t, err, vault.Unavailable)
		time.Sleep(auditIdle + time.Minute)
		c.mustRead(west, used)
	})
}
