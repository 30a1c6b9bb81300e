package dashboard

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	_ "time/tzdata"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
)

// clinic is a made-up cluster with just the backups and cases that a test gives it.
type clinic struct {
	hospital
	now       func() time.Time
	backups   []*client.Listing
	locksLeft map[client.BackupID]time.Duration
	open      []*client.Case
	paused    atomic.Bool
}

func (c *clinic) Status(ctx context.Context) (*client.Status, error) {
	status, err := c.hospital.Status(ctx)
	if c.now != nil {
		status.Time = c.now()
	}
	return status, err
}

func (c *clinic) LocksLeft(context.Context, []client.BackupID) (map[client.BackupID]time.Duration, error) {
	return c.locksLeft, nil
}

func (c *clinic) Cases(context.Context) iter.Seq2[*client.Case, error] {
	return func(yield func(*client.Case, error) bool) {
		for i := 0; i < len(c.open) && yield(c.open[i], nil); {
			i++
		}
	}
}

func (c *clinic) List(_ context.Context, source string) iter.Seq2[*client.Listing, error] {
	return func(yield func(*client.Listing, error) bool) {
		if c.paused.Load() {
			yield(nil, vault.Errorf(vault.Unavailable, "no node answers"))
			return
		}
		for _, l := range c.backups {
			if (source == "" || source == l.Source) && !yield(l, nil) {
				return
			}
		}
	}
}

func (c *clinic) add(l client.Listing) client.BackupID {
	l.ID = vault.NewBackupID(0, 0, 0, uint64(len(c.backups)))
	c.backups = append(c.backups, &l)
	return l.ID
}

func (c *clinic) dashboard(t *testing.T, zone *time.Location) *Dashboard {
	config := configFor(t, nil)
	config.Zone, config.Connect = zone, func(_ context.Context, use func(report.Cluster) error) error { return use(c) }
	d, err := New(config)
	require.NoError(t, err)
	d.status.ctx, d.report.ctx = t.Context(), t.Context()
	require.NoError(t, d.status.get(t.Context()).Failure)
	require.NoError(t, d.report.get(t.Context()).Failure)
	return d
}

func (b *browser) textAt(page string, selector css) string {
	b.do(chromedp.Navigate(b.url + page))
	return b.text(selector)
}

func TestThePagesSayWhatTheCommandsWould(t *testing.T) {
	c, night := new(clinic), now.Add(-8*time.Hour)
	damaged := c.add(client.Listing{Source: "mended", Created: now.Add(-3 * day), Damaged: true})
	c.add(client.Listing{Source: "freed", Created: night, LockedUntil: now.Add(-time.Hour)})
	c.add(client.Listing{Source: "mended", Created: night, Took: 4 * time.Minute})
	counting := c.add(client.Listing{Source: "counting", Created: night, LockedUntil: now.Add(-time.Hour)})
	c.add(client.Listing{Source: "ws-021", Created: night, Holds: []client.Hold{
		{Name: "n", Placed: now.Add(-day)}, {Name: "n", Placed: now.Add(-2 * day), Sources: "ws-02*"},
	}})
	c.locksLeft = map[client.BackupID]time.Duration{counting: 2 * day}
	c.open = []*client.Case{{Reference: "DSR", Deadline: night, RetainedUntil: now.Add(day), Unchecked: true}}
	d := c.dashboard(t, time.UTC)
	b := browse(t, d.handler(), "")

	t.Run("window", func(t *testing.T) {
		require.Contains(t, b.textAt("/", "#window"), "in 4 min, from Sat 23:56 to Sun 00:00")
		require.Contains(t, (&visitor{Handler: d.metricsHandler()}).get("/metrics").Body.String(), "_window_used_seconds 240\n")
	})
	t.Run("locks", func(t *testing.T) {
		require.Equal(t, "1", b.textAt("/backups/locked", "#found"))
		require.Regexp(t, "counting.*6 May 2031 08:00", b.text("table"))
		require.Contains(t, b.textAt("/source?name=counting", "#backups"), "6 May 2031")
		require.NotContains(t, b.textAt("/source?name=freed", "table"), "07:00")
	})
	t.Run("cases", func(t *testing.T) {
		require.Contains(t, b.textAt("/erasures", "table"), "when last checked")
	})
	t.Run("holds", func(t *testing.T) {
		for _, page := range []string{"/backups/held", "/source?name=ws-021"} {
			require.Regexp(t, `n on this backup, since 3 May 2031 08:00\s+n on all of ws-02\*, since 2 May 2031`, b.textAt(page, "table"))
		}
	})
	t.Run("latest", func(t *testing.T) {
		require.Regexp(t, `mended\s+damaged backup of 1 May 2031 08:00\s+4 May 2031 00:00`, b.textAt("/sources?q=mended", "table"))
		for page, table := range map[string]css{"/": "#damaged table", "/sources/damaged": "table"} {
			require.Regexp(t, `mended\s+1 May 2031 08:00\s+`+damaged.String()+`\s+0 B\s+4 May 2031 00:00`, b.textAt(page, table))
			b.picture("damaged" + strings.ReplaceAll(page, "/", "-"))
		}
	})
	t.Run("search", func(t *testing.T) {
		require.Equal(t, "1", b.textAt("/backups/held?q=N", "#found"), "a hold's name")
		require.Contains(t, b.textAt("/sources?q=inquiry", "main"), "No source's name in this list contains “inquiry”")
	})
	t.Run("no field on a page that refreshes", func(t *testing.T) {
		b.do(chromedp.Navigate(b.url))
		b.holds(`document.querySelector('[http-equiv=refresh]') && !document.querySelector('input')`)
		b.follow("#find")
		b.do(chromedp.WaitVisible(css("main input:focus")))
		b.holds(`!document.querySelector('[http-equiv=refresh]')`)
	})
	t.Run("no count", func(t *testing.T) {
		c.paused.Store(true)
		require.Contains(t, b.textAt("/source?name=freed", "main"), "cannot be listed")
		require.NotRegexp(t, "ok|backups", b.text("h2"))
	})
}

func TestALoginThatHasEndedLeadsBackToItsPage(t *testing.T) {
	d := new(clinic).dashboard(t, time.UTC)
	b := browse(t, d.handler(), "")
	for _, token := range d.door.sessions.Keys() {
		ends, _ := d.door.sessions.Get(token)
		d.door.sessions.Add(token, ends.Add(-12*time.Hour))
	}
	b.do(chromedp.Navigate(b.url+"/backups/held"), chromedp.SendKeys(css("#password"), password+"\r"), chromedp.WaitVisible(css("#found")))
	require.Contains(t, b.text("h2"), "Backups on hold")
}

func TestTheNightsOfSummerTimesChanges(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	for morning, want := range map[time.Time]string{
		time.Date(2031, 3, 30, 8, 0, 0, 0, london):  `(?s)29 Mar 2031 20:00 to 30 Mar 2031 06:00, 9 h.*in 7 h, from Sat 21:00 to Sun 05:00`,
		time.Date(2031, 10, 26, 8, 0, 0, 0, london): `(?s)25 Oct 2031 20:00 to 26 Oct 2031 06:00, 11 h.*in 9 h, from Sat 21:00 to Sun 05:00`,
	} {
		c := &clinic{now: func() time.Time { return morning }}
		c.add(client.Listing{Source: "a", Created: time.Date(2031, morning.Month(), morning.Day()-1, 21, 0, 0, 0, london)})
		c.add(client.Listing{Source: "b", Created: morning.Add(-3 * time.Hour)})
		require.Regexp(t, want, browse(t, c.dashboard(t, london).handler(), "").text("#window"))
	}
}

func TestListsOfMoreThanTheLimitEndAtTheNewestThatFit(t *testing.T) {
	c := new(clinic)
	const extra = 50
	for i := range report.MaxProtected + extra {
		c.add(client.Listing{Source: fmt.Sprint("s-", i), Created: now.Add(-day), LockedUntil: now.Add(day), Holds: []client.Hold{{Name: "n"}}})
	}
	b := browse(t, c.dashboard(t, time.UTC).handler(), "")
	require.Regexp(t, `(?s)Locked backups\s+200,050.*Backups on hold\s+200,050`, b.text(".tiles"))
	for _, list := range []string{"/backups/locked", "/backups/held"} {
		require.Regexp(t, `(?s)the newest 200,000 backups.*s-200049`, b.textAt(list, "main"))
		require.Equal(t, fmt.Sprint("s-", extra), b.textAt(list+"?page=2000", "tr:last-child a"))
		b.holds(`!document.querySelector('[rel=next]')`)
	}
}

func TestDaysOfSpaceAreRecordedAndDrawn(t *testing.T) {
	const days = 5
	var samples []sample
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		d := (&clinic{now: func() time.Time { return now.Add(time.Since(began) - days*day) }}).dashboard(t, time.UTC)
		for time.Since(began) < days*day-time.Hour {
			time.Sleep(time.Hour)
			require.NoError(t, d.status.get(t.Context()).Failure)
		}
		restarted, err := New(d.config)
		require.NoError(t, err)
		samples = restarted.history.samples
	})
	require.Len(t, samples, days*6)
	d := new(clinic).dashboard(t, time.UTC)
	d.history.samples = samples
	b := browse(t, d.handler(), "")
	b.holds(fmt.Sprintf(`[...document.querySelectorAll('polyline')].map(l => l.points.length).join() == '%d,%[1]d'`, days*6+1))
	require.Contains(t, b.text("main"), "29 Apr")
}

func (*clinic) Archives(context.Context) ([]*client.Archive, error) { return nil, nil }

func (*clinic) LapsedSources(context.Context) (map[string]time.Time, error) {
	return map[string]time.Time{}, nil
}
