//go:build unix

package away_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func TestV12_TheReportHasWhatEitherSiteTookAloneOrSaysThatItIsPartial(t *testing.T) {
	withSites(t, 1, func(t *testing.T, c twoSites) {
		requireReport := func(siteName string, held, parked, unheard int) *report.Catalogue {
			t.Helper()
			made, err := report.MakeWithCatalogue(c.ctx, c.Client(siteName), report.LastDay, time.UTC)
			require.NoError(t, err)
			require.Len(t, made.Catalogue.Held, held)
			require.Equal(t, held, made.Catalogue.Holds[0].Backups)
			require.Len(t, made.Catalogue.Parked, parked)
			require.Len(t, made.Partial, unheard)
			var rows strings.Builder
			require.NoError(t, report.ExportHolds(c.ctx, &rows, c.Client(siteName), time.Now()))
			require.Equal(t, []int{held, unheard}, []int{strings.Count(rows.String(), "court"), strings.Count(rows.String(), "partial")})
			return made.Catalogue
		}
		saved := []client.BackupID{c.Save("east", "mail"), c.Save("east", "records")}
		c.cut()
		for at, kind := range []string{"backup", "source"} {
			siteName := nodetest.SiteNames[at]
			require.ErrorIs(t, holdKinds[kind].place(c.ctx, c.Client(siteName), saved[at]), client.OneSite)
			require.ErrorIs(t, holdKinds["backup"].place(c.ctx, c.Client(siteName), c.parkNoise(siteName, "web", 1)), client.OneSite)
		}
		c.parkNoise("east", "records", 2) // under west's hold on its source
		for _, siteName := range []string{"east", "west", ""} {
			require.True(t, requireReport(siteName, 5, 3, 0).Lacks.Approvals)
		}
		c.stop(east)
		requireReport("", 2, 1, 1)
		require.Contains(t, c.status().Advice.Works, "leaves out any which east has parked")
		require.ErrorContains(t, c.Client("west").RunJobs(c.ctx, "web"), "needs both sites")
		c.Boot(c.at(east))
		c.heal()
		time.Sleep(nodetest.SettleTime) // until every node has called its twin again
		require.Zero(t, requireReport("", 5, 0, 0).Lacks)
	})
}
