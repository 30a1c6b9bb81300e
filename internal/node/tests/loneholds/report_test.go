//go:build unix

package loneholds_test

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
	nodetest.WithSites(t, 1, func(t *testing.T, c nodetest.TwoSites) {
		requireReport := func(siteName string, held, parked, unheard int) *report.Catalogue {
			t.Helper()
			made, err := report.MakeWithCatalogue(c.Ctx, c.Client(siteName), report.LastDay, time.UTC)
			require.NoError(t, err)
			require.Len(t, made.Catalogue.Held, held)
			require.Equal(t, held, made.Catalogue.Holds[0].Backups)
			require.Len(t, made.Catalogue.Parked, parked)
			require.EqualValues(t, parked, made.Parked)
			require.Len(t, made.Partial, unheard)
			var rows strings.Builder
			require.NoError(t, report.ExportHolds(c.Ctx, &rows, c.Client(siteName), time.Now()))
			require.Equal(t, []int{held, unheard}, []int{strings.Count(rows.String(), "court"), strings.Count(rows.String(), "partial")})
			return made.Catalogue
		}
		saved := []client.BackupID{c.Save("east", "mail"), c.Save("east", "records")}
		c.Cut()
		for at, kind := range []string{"backup", "source"} {
			siteName := nodetest.SiteNames[at]
			require.ErrorIs(t, nodetest.HoldKinds[kind].Place(c.Ctx, c.Client(siteName), saved[at]), client.OneSite)
			require.ErrorIs(t, nodetest.HoldKinds["backup"].Place(c.Ctx, c.Client(siteName), c.ParkNoise(siteName, "web", 1)), client.OneSite)
		}
		c.ParkNoise("east", "records", 2) // under west's hold on its source
		for _, siteName := range []string{"east", "west", ""} {
			require.True(t, requireReport(siteName, 5, 3, 0).Lacks.Approvals)
		}
		c.StopSite(nodetest.East)
		requireReport("", 2, 1, 1)
		require.Contains(t, c.Status().Advice.Works, "leaves out any which east has parked")
		require.ErrorContains(t, c.Client("west").RemoveJob(c.Ctx, "web"), "needs both sites")
		c.Boot(c.At(nodetest.East))
		c.Heal()
		time.Sleep(nodetest.SettleTime) // until every node has called its twin again
		require.Zero(t, requireReport("", 5, 0, 0).Lacks)
	})
}
