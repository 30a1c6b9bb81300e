package dashboard

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/operator/report"
)

const outageWords = "has not reached the other site"

func TestCH10_AReportThatWaitedForASiteIsMadeAgainOnceThatIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, d := openWard(t, "db-1")
		w.alone = true
		take, takings := d.report.take, 0
		d.report.take = func(ctx context.Context) (*report.Report, error) {
			if takings++; takings == 1 {
				time.Sleep(30 * time.Second) // so that it would rest for five minutes
			}
			return take(ctx)
		}
		v := &visitor{Handler: d.handler()}
		v.logIn(password)
		d.report.get(t.Context())
		for range 2 {
			require.Contains(t, v.get("/").Body.String(), outageWords)
			time.Sleep(statusLife)
		}
		require.Equal(t, 1, takings, "it rests while the outage lasts")

		w.change(func() { w.alone = false })
		page := v.get("/").Body.String()
		require.Contains(t, page, "Healthy")
		require.NotContains(t, page, outageWords)
		require.NotContains(t, page, "may no longer be true")
		require.Equal(t, 2, takings)
	})
}

func TestCH10_AfterARecoveryNoPageSaysThatASiteIsAway(t *testing.T) {
	w, d := openWard(t, "db-1")
	w.alone = true
	readAgain(t, d)
	b := browse(t, d.handler(), "")
	require.Contains(t, b.text("main"), outageWords)

	// setEnded dates the report's last attempt, from which its retry counts.
	setEnded := func(ended time.Time) {
		d.report.mu.Lock()
		defer d.report.mu.Unlock()
		d.report.ended = ended
	}
	setEnded(time.Now().Add(time.Hour))
	w.change(func() { w.alone = false })
	restUntil(t, &d.status, time.Time{})
	restUntil(t, &d.status, time.Now().Add(time.Hour))
	require.NotContains(t, b.textAt("/sources", "main"), outageWords)
	require.Contains(t, b.text("#recovered"), "read in an outage")

	setEnded(time.Now().Add(-retryAfter))
	b.do(chromedp.Navigate(b.url + "/sources"))
	pin(t, d)
	require.Contains(t, b.textAt("/", "#cluster"), "Healthy")
	require.NotRegexp(t, "in an outage|no longer be true|"+outageWords, b.text("main"))
}

func TestCH10_TheListsShowWhatStandsInTheWayAndFitALaptop(t *testing.T) {
	w, d := openWard(t, "db-1")
	w.date = at(7)
	w.add(client.Listing{
		Source: "db-1", Job: "radiology-archive-weekly", Series: 9, Created: at(1), Took: 95 * time.Minute,
		LogicalBytes: 1023 << 30, Files: 12_345_678, Churn: &client.Churn{NewBytes: 1023 << 20, ChangedFiles: 1_234_567},
		Damaged: true, Incomplete: true, KeepUntil: at(9000), LockedUntil: at(8000),
		Holds: []client.Hold{{Name: "inquest-2031-114", PlacedBy: "olga", Placed: at(2)}},
	})
	w.ran("db-1", "dump", 2, "command-failed")
	w.ran("db-1", "files", 2, "cluster-unavailable")
	w.open = []*client.Case{{Reference: "DSR-1", Deadline: at(100), Left: 4 * day, Archives: []string{"tape-2031-04"}}}
	readAgain(t, d)
	b := browse(t, d.handler(), "")
	for page, text := range map[string]string{
		"/":                 `dump: command-failed, files: cluster-unavailable`,
		"/sources":          `dump: command-failed, files: cluster-unavailable`,
		"/backups/locked":   `damaged`,
		"/backups/held":     `damaged`,
		"/erasures":         `(?s)DSR-1.*until these archives are retired: tape-2031-04`,
		"/source?name=db-1": `(?s)inquest-2031-114.*damaged`,
		"/jobs":             `dump`,
		"/holds":            `inquest-2031-114`,
	} {
		require.Regexp(t, text, b.textAt(page, "main"), page)
		b.holds(`/* ` + page + ` */ [...document.querySelectorAll('html, .card')].every(e => e.scrollWidth <= e.clientWidth)`)
	}
	b.textAt("/source?name=db-1", "main")
	b.picture("crowded")

	v := &visitor{Handler: d.handler()}
	v.logIn(password)
	require.Regexp(t, `,locked_until,damaged\n.*,true\n`, v.get("/locks.csv").Body.String())
}
