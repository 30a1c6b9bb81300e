package jobfile

import (
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// january returns a time in January 2027, whose 4th is a Monday.
func january(day, hour int) time.Time { return time.Date(2027, 1, day, hour, 0, 0, 0, time.UTC) }

func spelt(runs []Run) (all []string) {
	for _, r := range runs {
		all = append(all, r.Opens.Format("02 15:04-")+r.Closes.Format("15:04"))
	}
	return all
}

func TestAJobIsExpectedJustWhenItsScheduleSays(t *testing.T) {
	for want, c := range map[string]struct {
		job  *api.Job
		runs []string
	}{
		"22:00-06:00":            {&api.Job{Window: "22:00-06:00"}, []string{"03 22:00-06:00", "04 22:00-06:00"}},
		"22:00-06:00 on sun":     {&api.Job{Window: "22:00-06:00", Days: []string{"Sunday"}}, []string{"03 22:00-06:00"}},
		"22:00-06:00 on fri,sat": {&api.Job{Window: "22:00-06:00", Days: []string{"fri-sat"}}, nil},
		"08:00-18:00 every 4h on mon,sat,sun": {
			&api.Job{Window: "08:00-18:00", Every: "4h", Days: []string{"sat-mon"}},
			[]string{"04 08:00-12:00", "04 12:00-16:00", "04 16:00-18:00"},
		},
		"00:00-00:00 every 12h": {
			&api.Job{Window: "00:00-24:00", Every: "12h"},
			[]string{"04 00:00-12:00", "04 12:00-00:00", "05 00:00-12:00", "05 12:00-00:00"},
		},
	} {
		c.job.Sources = []string{"db*"}
		require.Equal(t, want, ScheduleOf(c.job).String())
		require.Equal(t, c.runs, spelt(Expected(c.job, "db1", january(4, 0), january(6, 0), time.UTC)), want)
		require.Empty(t, Expected(c.job, "web1", january(4, 0), january(6, 0), time.UTC))
	}
}

func TestRunsLeaveNoGapWhenSummerTimeChanges(t *testing.T) {
	london, err := time.LoadLocation("Europe/London")
	require.NoError(t, err)
	job := &api.Job{Sources: []string{"*"}, Window: "00:00-24:00", Every: "1h"}
	for hours, day := range map[int]time.Time{23: time.Date(2027, 3, 28, 0, 0, 0, 0, london), 25: time.Date(2027, 10, 31, 0, 0, 0, 0, london)} {
		runs := Expected(job, "db", day, day.AddDate(0, 0, 1), london)
		require.Len(t, runs, hours)
		for i, r := range runs {
			require.WithinDuration(t, day.Add(time.Duration(i)*time.Hour), r.Opens, 0)
		}
	}
}

func TestAnEditNeitherAddsNorHidesAnExpectedRun(t *testing.T) {
	job := &api.Job{Sources: []string{"old"}, Window: "22:00-06:00"} // stored below level 4
	edit := func(at time.Time, window string, sources ...string) {
		next := &api.Job{Sources: sources, Window: window}
		next.Periods, job = Periods(job, next, at.UnixMilli()), next
	}
	edit(january(4, 23), "22:00-06:00", "old", "new")
	edit(january(5, 9), "22:00 - 06:00", "old", "new")
	edit(january(6, 10), "03:00-05:00", "old", "new")
	require.Len(t, job.Periods, 3)
	expected := func(source string) []string {
		return spelt(Expected(job, source, january(4, 12), january(7, 12), time.UTC))
	}
	require.Equal(t, []string{"04 22:00-06:00", "05 22:00-06:00", "07 03:00-05:00"}, expected("old"))
	require.Equal(t, []string{"05 22:00-06:00", "07 03:00-05:00"}, expected("new"))
	require.Zero(t, Since(job, "old"))
	require.WithinDuration(t, january(4, 23), Since(job, "new"), 0)

	for i := range 2 * maxPeriods {
		edit(january(8, i), "03:00-05:00", "old", string(rune('a'+i)))
	}
	require.Len(t, job.Periods, maxPeriods)
	require.Zero(t, Since(job, "new"))
}
