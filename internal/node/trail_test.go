package node_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
)

func TestTheTrailKeepsAChangeWhoseHomeIsDestroyedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := newCluster(t), t.Context()
		defer c.close()
		admin, east := c.client(siteNames[0]), c.site(0)
		require.NoError(t, admin.WaitHealthy(ctx, patience))
		saved, err := admin.Backup(ctx, noise(1, 9<<10), client.BackupOptions{Source: "records"})
		require.NoError(t, err)
		_, err = admin.Hold(ctx, saved.ID, "case", "a lawsuit")
		require.NoError(t, err)
		for range 20 { // more entries than go with a change unasked
			require.NoError(t, admin.Walk(ctx, saved.ID, "", func(*client.Entry) error { return nil }))
		}
		_, err = admin.Release(ctx, saved.ID, "case", "settled")
		require.NoError(t, err)

		c.cutPower(east, 100, rand.New(rand.NewPCG(1, 1)))
		for _, m := range east {
			m.disk = disktest.New()
		}
		c.start(east)
		admin = c.client("")
		require.NoError(t, admin.WaitHealthy(ctx, patience))
		actions := map[string]int{}
		for event, err := range admin.Audit(ctx) {
			require.NoError(t, err)
			actions[event.Action]++
		}
		require.Equal(t, map[string]int{"hold": 1, "restore": 20, "release": 1}, actions)
		_, err = admin.VerifyAudit(ctx, nil)
		require.NoError(t, err)
	})
}
