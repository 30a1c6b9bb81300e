//go:build unix

package away_test

import (
	"context"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestQ7_ASourceThatIsOnlyParkedIsNamedByARecoveryAndTheReport(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Save("east", "web-1")
		c.StopSite(nodetest.West)
		id := c.ParkNoise("east", "web-2", 1)

		plan := &client.RecoveryPlan{Steps: []client.RecoveryStep{{Sources: []string{"web-*"}, To: t.TempDir() + "/{source}"}}}
		result, err := c.Client("").Recover(c.Ctx, plan, client.RecoverOptions{Journal: t.TempDir() + "/journal"})
		require.ErrorIs(t, err, client.NotFound)
		require.Len(t, result.Sources, 2)
		require.Equal(t, client.Recovered, result.Sources[0].State)
		require.ErrorContains(t, result.Sources[1].Err, id.String())

		made, err := report.Make(c.Ctx, c.Client(""), report.LastDay, time.UTC)
		require.NoError(t, err)
		require.Len(t, made.Missed, 1)
		require.Equal(t, "web-2", made.Missed[0].Name)
	})
}

// committing has all that is parked committed as soon as a report has listed either kind of backup.
type committing struct {
	*client.Client
	commit func()
}

func (c committing) then(listings iter.Seq2[*client.Listing, error]) iter.Seq2[*client.Listing, error] {
	return func(yield func(*client.Listing, error) bool) {
		listings(yield)
		c.commit()
	}
}

func (c committing) List(ctx context.Context, source string) iter.Seq2[*client.Listing, error] {
	return c.then(c.Client.List(ctx, source))
}

func (c committing) Unshared(ctx context.Context, source string) (*client.Unshared, error) {
	defer c.commit()
	return c.Client.Unshared(ctx, source)
}

func TestQ7_TheReportMissesNoBackupThatIsCommittedWhileItIsMade(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		c.Cut()
		c.ParkNoise("east", "web", 1)
		made, err := report.Make(c.Ctx, committing{c.Client(""), c.Heal}, report.LastDay, time.UTC)
		require.NoError(t, err)
		require.Equal(t, 1, made.Sources)
	})
}

func TestQ9_GivingUpSecondCopiesTakesNoSourceOverItsQuota(t *testing.T) {
	const parked = 4 << 20
	for name, size := range map[string]int{"unchanged": parked, "grown": 5 * parked} {
		t.Run(name, func(t *testing.T) {
			nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
				require.NoError(t, c.Client("").SetQuota(c.Ctx, client.Quota{Sources: "*", Bytes: uint64(size + parked/4)}))
				c.Cut()
				for _, name := range nodetest.SiteNames {
					c.Park(name, nodetest.Noise(1, parked), client.BackupOptions{Source: name})
				}
				c.Heal()
				for range 2 {
					c.CollectGarbage()
					time.Sleep(10 * time.Second)
					c.CollectGarbage()
					for _, name := range nodetest.SiteNames {
						_, err := c.Client(name).Backup(c.Ctx, nodetest.Noise(1, size), client.BackupOptions{Source: name})
						require.NoError(t, err)
					}
				}
			})
		})
	}
}

func TestQ10_TheQuotaCountsWhatTheOtherSiteHasParked(t *testing.T) {
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		require.NoError(t, c.Client("").SetQuota(c.Ctx, client.Quota{Sources: "db", Bytes: 3 * nodetest.ParkedBytes / 2}))
		c.Cut()
		c.ParkNoise("east", "db", 1)
		c.JoinWithoutCommits()
		_, err := c.Client("west").Backup(c.Ctx, nodetest.Noise(2, nodetest.ParkedBytes), client.BackupOptions{Source: "db"})
		require.ErrorIs(t, err, client.Full)
	})
}
