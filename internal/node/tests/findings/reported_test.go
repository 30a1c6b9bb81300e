//go:build unix

package findings_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
	"github.com/lockvault/lockvault/internal/tools/nodetest"
)

func reportAt(o nodetest.Office, site string) *report.Report {
	o.Helper()
	made, err := report.MakeWithCatalogue(o.Ctx, o.Cluster.Client(site), report.LastDay, time.UTC)
	require.NoError(o, err)
	return made
}

func TestABackupIsShownAsLockedWhileEitherSiteCountsItDown(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		lock := time.Duration(o.Cluster.Secrets.Map.Settings.MaxSkew) + 2*time.Minute
		id := o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: lock}})
		east := o.Cluster.Site(0)
		o.Cluster.CutPower(east, 100, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(2 * lock)
		o.Cluster.Start(east)
		require.NoError(o, o.WaitHealthy(o.Ctx, nodetest.Patience))
		shownLocked := func(want int) {
			for _, site := range nodetest.SiteNames {
				made := reportAt(o, site)
				require.Equal(o, want, made.Locks.Locked, site)
				require.Len(o, made.Catalogue.Locked, want, site)
				require.Equal(o, want == 1, made.Locks.LastEnds.After(made.Made), site)
				findings := 0
				for found, err := range o.Cluster.Client(site).Search(o.Ctx, []string{"chart"}, []string{"*"}) {
					require.NoError(o, err)
					require.Equal(o, want == 1, found.Protected != "", site)
					findings++
				}
				require.Equal(o, 1, findings)
			}
		}
		shownLocked(1)
		_, err := o.Erase(o.Ctx, id)
		require.True(o, errors.Is(err, client.Locked), err)
		time.Sleep(time.Until(reportAt(o, "west").Locks.LastEnds) + time.Minute)
		shownLocked(0)
		_, err = o.Erase(o.Ctx, id)
		require.NoError(o, err)
	})
}

func TestASiteThatHasStartedAloneStillReports(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: time.Hour}})
		o.Opened("DSR", "chart")
		o.Cluster.CutPower(o.Cluster.Machines, 100, rand.New(rand.NewPCG(1, 1)))
		o.Cluster.StartAndSettle(o.Cluster.Site(1))
		made := reportAt(o, "")
		require.Equal(o, 1, made.Locks.Locked)
		require.Equal(o, []any{"retained", true}, []any{made.Erasures[0].State, made.Erasures[0].Unchecked})
	})
}

func TestTheReportFollowsACaseThroughEveryChange(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		first, err := o.Describe(o.Ctx, o.Save(nodetest.Text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: time.Hour}}))
		require.NoError(o, err)
		o.Opened("DSR", "chart")
		shows := func(state string, until time.Time) {
			o.Helper()
			for _, site := range nodetest.SiteNames {
				e := reportAt(o, site).Erasures[0]
				require.Equal(o, []any{state, until, false}, []any{e.State, e.RetainedUntil, e.Unchecked}, site)
			}
		}
		saveAt := func(site string) client.BackupID {
			saved, err := o.Cluster.Client(site).Backup(o.Ctx, nodetest.Text("chart"), client.BackupOptions{Source: site})
			require.NoError(o, err)
			return saved.ID
		}
		shows("retained", first.LockedUntil)
		for _, site := range nodetest.SiteNames {
			unlocked := saveAt(site)
			shows("overdue", time.Time{})
			_, err = o.Erase(o.Ctx, unlocked)
			require.NoError(o, err)
			shows("retained", first.LockedUntil)
		}
		_, err = o.Hold(o.Ctx, first.ID, "inquest", "the coroner")
		require.NoError(o, err)
		shows("overdue", time.Time{})
		_, err = o.Release(o.Ctx, first.ID, "inquest", "over")
		require.NoError(o, err)
		longer, err := o.Lock(o.Ctx, first.ID, client.Span{Duration: 48 * time.Hour})
		require.NoError(o, err)
		shows("retained", longer.LockedUntil)

		// Nobody looks, and then the site with the new backup is lost.
		saveAt("east")
		time.Sleep(90 * time.Second)
		o.Cluster.CutPower(o.Cluster.Site(0), 100, rand.New(rand.NewPCG(1, 1)))
		e := reportAt(o, "west").Erasures[0]
		require.Equal(o, []any{"overdue", true}, []any{e.State, e.Unchecked})
	})
}

func TestTheWindowsUseIncludesTheBackupsRunningTime(t *testing.T) {
	nodetest.InOffice(t, func(o nodetest.Office) {
		finish := []func() client.BackupID{nodetest.Running(o, "east", "a"), nodetest.Running(o, "west", "b")}
		time.Sleep(4 * time.Minute)
		for _, end := range finish {
			end()
		}
		for _, site := range nodetest.SiteNames {
			require.InDelta(o, 4, reportAt(o, site).Window.Used().Minutes(), 0.1)
		}
	})
}
