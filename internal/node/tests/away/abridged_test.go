//go:build unix

package away_test

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

// atOneMoment gives each report the same status, and so the same date.
type atOneMoment struct {
	*client.Client
	status   *client.Status
	unlisted uint64
}

func (c *atOneMoment) Status(context.Context) (*client.Status, error) { return c.status, nil }

func (c *atOneMoment) ListAbridged(ctx context.Context, a client.Abridgement) iter.Seq2[*client.Listing, error] {
	tell := a.Unlisted
	a.Unlisted = func(left client.Unlisted) {
		c.unlisted += left.Backups
		tell(left)
	}
	return c.Client.ListAbridged(ctx, a)
}

func TestAReportThatSkipsOldBackupsSaysWhatOneOfAllWould(t *testing.T) {
	nodetest.WithSites(t, 2, func(t *testing.T, c nodetest.TwoSites) {
		rng, admin, unlisted := rand.New(rand.NewPCG(1, 1)), c.Client("east"), uint64(0)
		var unlocked []client.BackupID
		for week := range 40 {
			c.Skew(c.Machines, time.Duration(week)*7*24*time.Hour)
			time.Sleep(2 * time.Second) // until each site has read the other's clocks
			for source := range 5 {
				if rng.IntN(6) == 0 || source == 4 && week > 15 {
					continue
				}
				// Sources 1 and 2 have two lines, which under the first take turns with one name.
				options := client.BackupOptions{Source: fmt.Sprint("s", source), Job: []string{"a", "a", "", "b", ""}[source]}
				name := fmt.Sprint("dump-", []string{"x", "y"}[rng.IntN(1+min(source%3, 1))])
				options.Lock = []client.Span{{}, {Years: 7}, {Duration: 30 * 24 * time.Hour}}[rng.IntN(9)/4]
				result, err := admin.Backup(c.Ctx, nodetest.Text(name), options)
				require.NoError(t, err)
				if options.Lock == (client.Span{}) {
					unlocked = append(unlocked, result.ID)
				}
			}
			if week%4 != 3 || week < 12 {
				continue
			}
			at := rng.IntN(len(unlocked) / 2)
			if week%8 == 3 {
				c.Must(admin.Hold(c.Ctx, unlocked[at], "case", "a reason"))
			} else {
				require.NoError(t, c.Erase(unlocked[at]))
			}
			unlocked = append(unlocked[:at], unlocked[at+1:]...)
			if week == 35 {
				c.Must(admin.HoldSources(c.Ctx, "s3", "case", "a reason"))
			}
			for _, window := range []report.Period{report.LastDay, report.Night, report.Last(100 * 24 * time.Hour)} {
				cluster := &atOneMoment{Client: admin, status: c.Status()}
				short, err := report.Make(c.Ctx, cluster, window, time.UTC)
				require.NoError(t, err)
				full, err := report.Make(c.Ctx, struct{ report.Cluster }{cluster}, window, time.UTC)
				require.NoError(t, err)
				// Countdowns are far behind these dates, and go on between the two reports.
				require.WithinDuration(t, full.Locks.LastEnds, short.Locks.LastEnds, time.Minute)
				short.Locks.LastEnds = full.Locks.LastEnds
				require.Equal(t, full, short, "week %d", week)
				unlisted += cluster.unlisted
			}
		}
		require.Greater(t, unlisted, uint64(100))
	})
}
