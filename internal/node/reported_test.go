//go:build unix

package node_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/tools/report"
)

func (o office) reportAt(site string) *report.Report {
	o.Helper()
	made, err := report.MakeWithCatalogue(o.ctx, o.cluster.client(site), report.LastDay, time.UTC)
	require.NoError(o, err)
	return made
}

func TestABackupIsShownAsLockedWhileEitherSiteCountsItDown(t *testing.T) {
	inOffice(t, func(o office) {
		lock := time.Duration(o.cluster.secrets.Map.Settings.MaxSkew) + 2*time.Minute
		id := o.save(text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: lock}})
		east := o.cluster.site(0)
		o.cluster.cutPower(east, 100, rand.New(rand.NewPCG(1, 1)))
		time.Sleep(2 * lock)
		o.cluster.start(east)
		require.NoError(o, o.WaitHealthy(o.ctx, patience))
		shownLocked := func(want int) {
			for _, site := range siteNames {
				made := o.reportAt(site)
				require.Equal(o, want, made.Locks.Locked, site)
				require.Len(o, made.Catalogue.Locked, want, site)
				require.Equal(o, want == 1, made.Locks.LastEnds.After(made.Made), site)
				findings := 0
				for found, err := range o.cluster.client(site).Search(o.ctx, []string{"chart"}, []string{"*"}) {
					require.NoError(o, err)
					require.Equal(o, want == 1, found.Protected != "", site)
					findings++
				}
				require.Equal(o, 1, findings)
			}
		}
		shownLocked(1)
		_, err := o.Erase(o.ctx, id)
		require.True(o, errors.Is(err, client.Locked), err)
		time.Sleep(time.Until(o.reportAt("west").Locks.LastEnds) + time.Minute)
		shownLocked(0)
		_, err = o.Erase(o.ctx, id)
		require.NoError(o, err)
	})
}

func TestTheReportFollowsACaseThroughEveryChange(t *testing.T) {
	inOffice(t, func(o office) {
		first, err := o.Describe(o.ctx, o.save(text("chart"), client.BackupOptions{Source: "a", Lock: client.Span{Duration: time.Hour}}))
		require.NoError(o, err)
		o.open("DSR", "chart")
		shows := func(state string, until time.Time) {
			o.Helper()
			for _, site := range siteNames {
				e := o.reportAt(site).Erasures[0]
				require.Equal(o, []any{state, until, false}, []any{e.State, e.RetainedUntil, e.Unchecked}, site)
			}
		}
		saveAt := func(site string) client.BackupID {
			saved, err := o.cluster.client(site).Backup(o.ctx, text("chart"), client.BackupOptions{Source: site})
			require.NoError(o, err)
			return saved.ID
		}
		shows("retained", first.LockedUntil)
		for _, site := range siteNames {
			unlocked := saveAt(site)
			shows("overdue", time.Time{})
			_, err = o.Erase(o.ctx, unlocked)
			require.NoError(o, err)
			shows("retained", first.LockedUntil)
		}
		_, err = o.Hold(o.ctx, first.ID, "inquest", "the coroner")
		require.NoError(o, err)
		shows("overdue", time.Time{})
		_, err = o.Release(o.ctx, first.ID, "inquest", "over")
		require.NoError(o, err)
		longer, err := o.Lock(o.ctx, first.ID, client.Span{Duration: 48 * time.Hour})
		require.NoError(o, err)
		shows("retained", longer.LockedUntil)

		// Nobody looks, and then the site with the new backup is lost.
		saveAt("east")
		time.Sleep(90 * time.Second)
		o.cluster.cutPower(o.cluster.site(0), 100, rand.New(rand.NewPCG(1, 1)))
		e := o.reportAt("west").Erasures[0]
		require.Equal(o, []any{"overdue", true}, []any{e.State, e.Unchecked})
	})
}

func TestTheWindowsUseIncludesTheBackupsRunningTime(t *testing.T) {
	inOffice(t, func(o office) {
		finish := []func() client.BackupID{o.running("east", "a"), o.running("west", "b")}
		time.Sleep(4 * time.Minute)
		for _, end := range finish {
			end()
		}
		for _, site := range siteNames {
			require.InDelta(o, 4, o.reportAt(site).Window.Used().Minutes(), 0.1)
		}
	})
}
