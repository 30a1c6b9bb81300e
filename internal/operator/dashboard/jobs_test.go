package dashboard

import (
	"context"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
)

func (*hospital) Jobs(context.Context) ([]*client.Job, error) {
	return []*client.Job{{Name: "wards", Sources: []string{"ward-*"}, Window: "20:00-06:00"}}, nil
}

func (*hospital) EndedJobs(context.Context) (client.EndedJobs, error) { return client.EndedJobs{}, nil }

func (*hospital) BucketSources(context.Context) (map[string]time.Time, error) {
	return map[string]time.Time{}, nil
}

func (*hospital) Machines(context.Context) ([]*client.Machine, error) {
	return []*client.Machine{
		{Source: "ward-00000", Release: "0.6.0", LastContact: time.Now(), Jobs: []client.JobState{{Job: "wards", Ended: now.Add(-5 * time.Hour), Cause: "quota-full"}}},
		{Source: "ward-00003", Release: "0.6.0", LastContact: time.Now(), Jobs: []client.JobState{{Job: "wards", Running: true}}},
		{Source: "ward-00600", Release: "0.6.0", LastContact: time.Now().Add(-day), Jobs: []client.JobState{{Job: "wards"}}},
	}, nil
}

func TestMissedSourcesAreGroupedByCause(t *testing.T) {
	b := browse(t, open(t, new(hospital)).handler(), "")
	require.Regexp(t, `258 no-agent\s+1 out-of-reach\s+1 quota-full`, b.text("#causes"))
	b.follow(`#causes [href$=quota-full]`)
	require.Equal(t, "1", b.text("#found"))
	b.follow("td a")
	require.Regexp(t, `(?s)0\.6\.0.*wards\s+missed: quota-full`, b.text("main"))
	b.do(chromedp.Navigate(b.url + "/jobs"))
	require.Regexp(t, `wards\s+ward-\*\s+20:00-06:00\s+17,334\s+6 incomplete\s+87 missed\s+17,241 ok\s+1`, b.text("table"))
	b.picture("jobs")
	b.follow(`td [href$="state=missed"]`)
	require.Equal(t, "87", b.text("#found"))
}
