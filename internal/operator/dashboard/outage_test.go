package dashboard

import (
	"context"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/operator/report"
)

// loneSite is a small cluster whose site west is away.
type loneSite struct {
	hospital
	backups []client.Listing
}

func (c *loneSite) of(source string, parked bool) (found []*client.Listing) {
	for i, l := range c.backups {
		if l.ID[0] = byte(i); l.Parked == parked && (source == "" || source == l.Source) {
			found = append(found, &l)
		}
	}
	return found
}

func (*loneSite) Status(context.Context) (*client.Status, error) { return outage(8, 0), nil }

func (c *loneSite) List(_ context.Context, source string) iter.Seq2[*client.Listing, error] {
	return func(yield func(*client.Listing, error) bool) {
		slices.Values(c.of(source, false))(func(l *client.Listing) bool { return yield(l, nil) })
	}
}

func (c *loneSite) Unshared(_ context.Context, source string) (*client.Unshared, error) {
	return &client.Unshared{Parked: c.of(source, true), Unheard: []string{"What west has parked or held alone is not known"}}, nil
}

func (*loneSite) Jobs(context.Context) ([]*client.Job, error) {
	return nil, vault.Errorf(vault.Unavailable, "east has not reached the other site")
}

func TestV12_InAnOutageThePagesSayWhatTheyCannotKnow(t *testing.T) {
	midnight := now.Truncate(day)
	cluster := &loneSite{backups: []client.Listing{
		{Source: "ward-00000", Created: midnight.Add(-day)},
		{Source: "ward-00001", Created: midnight.Add(-day)},
		{Source: "case-1", Created: midnight.Add(-3 * time.Hour), Took: 90 * time.Minute, Holds: []client.Hold{{Name: "case-12"}}},
		{Source: "mail", Created: midnight.Add(time.Hour), Holds: []client.Hold{{Name: "case-1"}}},
		{Source: "new", Created: midnight, Parked: true, Holds: []client.Hold{{Name: "case-1"}}},
	}}
	config := configFor(t, nil)
	config.Connect = func(_ context.Context, use func(report.Cluster) error) error { return use(cluster) }
	d, err := New(config)
	require.NoError(t, err)
	d.status.ctx, d.report.ctx = t.Context(), t.Context()
	require.NoError(t, d.status.get(t.Context()).Failure)
	require.NoError(t, d.report.get(t.Context()).Failure)
	pin(t, d)

	b := browse(t, d.handler(), "")
	require.Regexp(t, `(?s)3 May 2031 20:00 to 4 May 2031 06:00.*2 backups.* in 5 h 30 min, from Sat 19:30 to Sun 01:00`, b.text("#window"))
	require.Regexp(t, `(?s)3.*or more`, b.text("#held"))
	b.do(chromedp.EmulateViewport(320, 800))
	for page, text := range map[string]string{
		"/":                 `(?s)leaves out any which west has parked.*1 parked`,
		"/backups/parked":   `at least 1`,
		"/source?name=new":  `(?s)at least 1 backup.*case-1.*parked`,
		"/source?name=none": `Not known`,
		"/approvals":        `Not known`,
		"/jobs":             `(?s)Jobs\s+Search\s+Not known`,
	} {
		b.do(chromedp.Navigate(b.url + page))
		require.Regexp(t, text, b.text("main"))
		require.Contains(t, b.text("main"), "What west has parked or held alone is not known")
		b.holds(`[...document.querySelectorAll('html, .card')].every(e => e.scrollWidth <= e.clientWidth)`)
	}

	b.do(chromedp.Navigate(b.url + "/holds"))
	b.follow(`td [href$="=case-1"]`)
	require.Equal(t, "at least 2", b.text("#found"))
	b.do(chromedp.Navigate(b.url + "/sources/missed?cause=quota-full"))
	b.leave(chromedp.SendKeys(css("main [name=q]"), "ward\r"))
	require.Equal(t, "at least 1", b.text("#found"))

	for _, session := range d.door.sessions.Keys() {
		ends, _ := d.door.sessions.Get(session)
		d.door.sessions.Add(session, ends.Add(-sessionLife))
	}
	b.do(chromedp.Click(css(`header [href="/holds"]`)), chromedp.WaitVisible(css("#password")))
	b.leave(chromedp.SendKeys(css("#password"), password+"\r"))
	require.Contains(t, b.text("h2"), "Legal holds", "a login that has expired is asked for again, and leads on")
}
