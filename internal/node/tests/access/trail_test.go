package access_test

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/disktest"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestTheTrailKeepsAChangeWhoseHomeIsDestroyedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := nodetest.NewCluster(t), t.Context()
		defer c.Close()
		admin, east := c.Client(nodetest.SiteNames[0]), c.Site(0)
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
		saved, err := admin.Backup(ctx, nodetest.Noise(1, 9<<10), client.BackupOptions{Source: "records"})
		require.NoError(t, err)
		_, err = admin.Hold(ctx, saved.ID, "case", "a lawsuit")
		require.NoError(t, err)
		for range 20 { // more entries than go with a change unasked
			require.NoError(t, admin.Walk(ctx, saved.ID, "", func(*client.Entry) error { return nil }))
		}
		_, err = admin.Release(ctx, saved.ID, "case", "settled")
		require.NoError(t, err)

		c.CutPower(east, 100, rand.New(rand.NewPCG(1, 1)))
		for _, m := range east {
			m.Disk = disktest.New()
		}
		c.Start(east)
		admin = c.Client("")
		require.NoError(t, admin.WaitHealthy(ctx, nodetest.Patience))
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
