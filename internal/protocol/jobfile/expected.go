package jobfile

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A job remembers its last maxPeriods schedules, as far as they fit in maxPeriodsBytes.
const (
	maxPeriods      = 16
	maxPeriodsBytes = 2 * api.MaxJobBytes
)

// Expected returns the runs that a job owed a source and that closed after from and by to, oldest first. zone is the machine's.
// A run is owed if the job covered the source under one schedule from the run's opening to its close.
// So a new job owes no earlier night, and moving a window neither adds a missed run nor hides one.
func Expected(job *api.Job, source string, from, to time.Time, zone *time.Location) (runs []Run) {
	for _, s := range slices.Backward(stretchesOf(job, source)) {
		end := to
		if !s.until.IsZero() && s.until.Before(to) {
			end = s.until
		}
		for r := s.LastOpened(end.In(zone)); r.Closes.After(from) && !r.Opens.Before(s.since); r = s.Before(r) {
			if !r.Closes.After(end) {
				runs = append(runs, r)
			}
		}
	}
	slices.Reverse(runs)
	return runs
}

// Since returns the date from which a job has covered a source without a break. It is zero if the job does not cover it,
// or already did before the cluster reached level 4.
func Since(job *api.Job, source string) (since time.Time) {
	for _, s := range slices.Backward(stretchesOf(job, source)) {
		if !s.until.Equal(since) {
			break
		}
		since = s.since
	}
	return since
}

// Until returns the last date on which a job may have covered a source that it does not cover now.
// It is zero if the job has not covered it since the cluster reached level 4.
func Until(job *api.Job, source string) time.Time {
	if all := stretchesOf(job, source); len(all) > 0 {
		return all[len(all)-1].until
	}
	if oldest := periodsOf(job)[0].Since; oldest != 0 {
		return time.UnixMilli(oldest)
	}
	return time.Time{}
}

// ScheduleAt returns the schedule that a job had for a source on a date, and when it had got that.
// If it did not cover the source then, that is its present one, and the date is zero.
func ScheduleAt(job *api.Job, source string, date time.Time) (_ Schedule, since time.Time) {
	for _, s := range stretchesOf(job, source) {
		if !date.Before(s.since) && (s.until.IsZero() || date.Before(s.until)) {
			return s.Schedule, s.since
		}
	}
	return ScheduleOf(job), time.Time{}
}

// ScheduleOf returns a job's present schedule.
func ScheduleOf(job *api.Job) Schedule { return scheduleIn(periodOf(job, 0)) }

// Periods returns those that a job has once it replaces old, which may be nil, on a date in Unix milliseconds.
func Periods(old, job *api.Job, date int64) (periods []*api.JobPeriod) {
	if old != nil {
		periods = slices.Clone(periodsOf(old))
		if ScheduleOf(old) == ScheduleOf(job) && slices.Equal(old.Sources, job.Sources) {
			return periods
		}
	}
	periods = append(periods, periodOf(job, date))
	for len(periods) > maxPeriods || (&api.Job{Periods: periods}).SizeVT() > maxPeriodsBytes {
		periods = periods[1:]
	}
	return periods
}

// stretch is a time in which a job covered one source under one schedule. A zero date leaves that end open.
type stretch struct {
	Schedule
	since, until time.Time
}

func stretchesOf(job *api.Job, source string) (all []stretch) {
	var open *stretch
	for _, p := range periodsOf(job) {
		next, covers := stretch{Schedule: scheduleIn(p)}, policy.Matches(p.Sources, source)
		if p.Since != 0 {
			next.since = time.UnixMilli(p.Since)
		}
		if open != nil && (!covers || open.Schedule != next.Schedule) {
			open.until, open = next.since, nil
		}
		if open == nil && covers {
			all = append(all, next)
			open = &all[len(all)-1]
		}
	}
	return all
}

func periodsOf(job *api.Job) []*api.JobPeriod {
	if len(job.Periods) == 0 {
		return []*api.JobPeriod{periodOf(job, 0)}
	}
	return job.Periods
}

func periodOf(job *api.Job, since int64) *api.JobPeriod {
	return &api.JobPeriod{Since: since, Sources: job.Sources, Window: job.Window, Every: job.Every, Days: job.Days}
}

func scheduleIn(p *api.JobPeriod) (s Schedule) {
	if s.set(p.Window, p.Every, p.Days) != nil { // Check lets no such job be stored or run
		return Schedule{}
	}
	return s
}
