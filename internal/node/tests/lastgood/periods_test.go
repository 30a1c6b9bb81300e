package lastgood_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestZ4_EachJobsLastGoodBackupIsLockedForAMonthThatBeginsWithAnAttack(t *testing.T) {
	planner, err := policy.NewPlanner([]*policy.Rules{{Sources: []string{"*"}, Zone: "UTC", Within: 1, Tiers: []*policy.Tier{{}, {}, {LockYears: 7}, {}}}})
	require.NoError(t, err)
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		var ids []client.BackupID
		night := func(files charts) (unusual bool) {
			for _, input := range []client.Input{client.Stream("dump.sql", strings.NewReader("rows")), client.FromFS(files)} {
				time.Sleep(time.Second)
				saved := save(c, "east", input)
				ids, unusual = append(ids, saved.ID), saved.Unusual
			}
			return unusual
		}
		for range 3 {
			require.False(t, night(chartsFrom(0, 100)))
		}
		c.Skew(c.Machines, 32*24*time.Hour)
		time.Sleep(nodetest.SettleTime)
		require.True(t, night(chartsFrom(1000, 100)))
		night(chartsFrom(1000, 100))

		var locked []client.BackupID
		c.ViewCurrent(c.At(nodetest.West)[0], func(r rsm.Reader) {
			orders, _ := catalog.Orders(r, planner, "ward")
			for _, o := range orders {
				if o.Lock != nil {
					locked = append(locked, o.Backup.ID())
				}
			}
		})
		require.Equal(t, []client.BackupID{ids[0], ids[1], ids[4], ids[5], ids[6], ids[7]}, locked)
	})
}
