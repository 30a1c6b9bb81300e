package report

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// This file gathers what should have happened in the window: which sources exist, and which jobs each of them has.

// longestRest is longer than any central job goes without owing a run.
const longestRest = 8 * 24 * time.Hour

// plan is what the cluster says of its jobs and their agents.
type plan struct {
	jobs     []*client.Job
	ended    client.EndedJobs
	machines map[string]*client.Machine
	zone     *time.Location
	// schedules spares working out the same one for each machine of a fleet.
	schedules map[scheduleKey]*schedule
}

// scheduleKey has all by which one job's schedule can differ between sources.
type scheduleKey struct {
	job *client.Job
	// periods has a bit for each of the job's that covers the source.
	periods uint64
	// ownZone says that the machine's clock is not in the report's zone, but utcOffset seconds ahead of UTC.
	ownZone   bool
	utcOffset int32
}

// readPlan asks for the jobs, the agents and the buckets. The report stands without them, as it must while a site is alone.
func (t *tally) readPlan(ctx context.Context, cluster Cluster) {
	jobs, err := cluster.Jobs(ctx)
	if err == nil {
		t.ended, err = cluster.EndedJobs(ctx)
	}
	if t.jobsUnknown = t.lacks("The jobs cannot be listed, so no source is known to be saved whole", err); !t.jobsUnknown {
		t.jobs = jobs
	}
	machines, err := cluster.Machines(ctx)
	t.agentsUnknown = t.lacks("The agents cannot be listed, so the causes of misses are not known", err)
	for _, m := range machines {
		t.machines[m.Source] = m
	}
	t.expectNamed()

	buckets, err := cluster.BucketSources(ctx)
	t.lacks("The buckets cannot be listed, so an empty one would be left out", err)
	for name, created := range buckets {
		t.source(name).exists(created)
	}
}

// lacks notes an error, if there is one, as a gap in the report.
func (t *tally) lacks(what string, err error) bool {
	if err != nil {
		t.Unread = append(t.Unread, fmt.Sprintf("%s: %v", what, err))
	}
	return err != nil
}

// expectNamed notes the sources that a job names, or whose agents have been given one.
// Under a shared credential, nothing else tells of a source that has never been saved.
func (t *tally) expectNamed() {
	for _, job := range t.jobs {
		for _, pattern := range job.Sources {
			if vault.OneSource(pattern) {
				t.source(pattern)
			}
		}
	}
	for _, m := range t.machines {
		if len(m.Jobs) > 0 {
			t.source(m.Source)
		}
	}
}

// expectCredited notes the sources that have credentials to back up with, so that one which has never backed up is missed too.
func (t *tally) expectCredited(credentials []client.Credential) {
	for _, c := range credentials {
		backsUp := slices.Contains(c.Roles, vault.RoleSource.Names()[0]) && c.RecoverySite == ""
		if vault.OneSource(c.Source) && backsUp {
			h, revoked := t.source(c.Source), c.State == "revoked"
			h.credited = h.credited || !revoked
			h.retired = !h.credited
			h.exists(c.Created)
		}
	}
}

// expectLapsed notes the sources that an expiry has left without a backup. One that has none now is
// left out if its last was made since the window began.
func (t *tally) expectLapsed(lapsed map[string]time.Time) {
	for name, last := range lapsed {
		if h := t.sources[name]; last.Before(t.Window.From) || h != nil && h.newest != nil {
			t.source(name).exists(last)
		}
	}
}

// startFacts returns what the plan says of a source.
func (t *tally) startFacts(source string) facts {
	f := facts{named: true, agent: t.machines[source]}
	for _, job := range t.jobs {
		if policy.Matches(job.Sources, source) {
			f.central = append(f.central, centralJob{name: job.Name, schedule: t.scheduleOf(job, source)})
		}
	}
	if f.agent == nil {
		return f
	}
	f.lastCall = t.Made.Add(-time.Since(f.agent.LastContact))
	if !t.jobsUnknown { // a stopped agent still tells of jobs that it no longer has
		f.agent = new(*f.agent)
		f.agent.Jobs = slices.DeleteFunc(slices.Clone(f.agent.Jobs), func(state client.JobState) bool { return f.centralJob(state.Job) == nil })
	}
	for _, state := range f.agent.Jobs {
		if !state.Given.IsZero() {
			f.heardOf(state.Given)
		}
		for _, failure := range failuresOf(state) {
			f.heardOf(failure.First)
		}
	}
	return f
}

func (f *facts) centralJob(name string) *centralJob {
	if at := slices.IndexFunc(f.central, func(j centralJob) bool { return j.name == name }); at >= 0 {
		return &f.central[at]
	}
	return nil
}

// exists notes that a source had a credential, a backup or a bucket on a date.
func (f *facts) exists(date time.Time) {
	f.named = false
	f.heardOf(date)
}

func (f *facts) heardOf(date time.Time) {
	if f.since.IsZero() || date.Before(f.since) {
		f.since = date.Add(time.Nanosecond) // not zero, even for a date that is not known
	}
}

func (t *tally) scheduleOf(job *client.Job, source string) *schedule {
	key, m := scheduleKey{job: job}, t.machines[source]
	for i, period := range job.Periods {
		if policy.Matches(period.Sources, source) {
			key.periods |= 1 << i
		}
	}
	zone := m.Zone(t.zone)
	if key.ownZone = zone != t.zone; key.ownZone {
		key.utcOffset = *m.UTCOffset
	}
	if t.schedules[key] == nil {
		t.schedules[key] = t.scheduleIn(zone, job, source)
	}
	return t.schedules[key]
}

// scheduleIn works out a job's schedule for a source whose clock is in a zone. An edit after the window does not change it.
func (c *circumstances) scheduleIn(zone *time.Location, job *client.Job, source string) *schedule {
	s, end := &schedule{span: c.window}, c.end(c.window)
	hours, _ := jobfile.ScheduleAt(job, source, end)
	latest := hours.LastOpened(end.Add(-time.Second).In(zone))
	if latest.Closes.After(end) {
		// This run outlasts the window, and a backup counts at any time in it.
		if latest.Closes.After(s.span.to) {
			s.span.to = latest.Closes
		}
		if end = c.end(s.span); latest.Closes.After(c.now) {
			s.openFrom = earlier(latest.Opens, c.window.from)
		}
	}
	runs := jobfile.Expected(job, source, end.Add(-longestRest), end, zone)
	if len(runs) == 0 {
		return s
	}
	last := runs[len(runs)-1]
	s.span.from, s.owed = earlier(last.Opens, c.window.from), last.Closes
	// A run that was open during an edit is not owed, but the one before must not pass for it.
	if _, edited := jobfile.ScheduleAt(job, source, end); edited.After(last.Closes) && s.openFrom.IsZero() {
		if s.openFrom = c.window.from; latest.Closes.After(edited) {
			s.openFrom = earlier(latest.Opens, c.window.from)
		}
	}
	if hours.Every != 0 {
		from := s.span.from
		if !c.nightBefore.to.IsZero() { // one report a day must see all of that day's runs
			from = earlier(from, last.Closes.Add(-24*time.Hour))
		}
		s.parts = jobfile.Expected(job, source, from, end, zone)
		if keep, err := human.ParseSpan(job.Keep); err == nil && keep.Years == 0 && keep.Months == 0 { // a month outlasts any gap
			s.keep = keep.Duration
		}
	}
	return s
}

// ownJobs returns a source's running lines, less those of central jobs.
func (t *tally) ownJobs(h *history) (own []ownJob) {
	running := h.allLines.Running(t.Made)
	for i, line := range running {
		if h.centralJob(line.Job) != nil || t.ended.Retired[line.Last.ID] || h.stoodIn(line, running[i+1:]) {
			continue
		}
		wasCentral := t.mayHaveBeenCentral(line)
		if wasCentral && h.agent != nil {
			continue
		}
		job := *t.lines[line]
		job.name = line.Job
		switch {
		case line.Last.JobUnknown:
			job.mayBeRemoved = h.agent != nil || t.agentsUnknown
		case line.Job != "":
			job.mayBeRemoved = t.jobsUnknown || wasCentral && t.agentsUnknown
		}
		own = append(own, job)
	}
	return own
}

// mayHaveBeenCentral reports whether a line has the name of a central job that no longer covers its source, and has stopped with that.
// One that has gone on since is run by something else, such as cron.
func (p *plan) mayHaveBeenCentral(line *client.Line) bool {
	until, isCentral := p.ended.Removed[line.Job]
	if at := slices.IndexFunc(p.jobs, func(job *client.Job) bool { return job.Name == line.Job }); at >= 0 {
		until, isCentral = jobfile.Until(p.jobs[at], line.Last.Source), true
	}
	return isCentral && !line.RepeatedAfter(until)
}

// stoodIn reports whether a line has no name, and a central job has saved some of its paths since its last backup.
// The packaged timer makes such backups until the job takes its place.
func (f *facts) stoodIn(line *client.Line, since []*client.Line) bool {
	takesOver := func(other *client.Line) bool { return f.centralJob(other.Job) != nil && other.Overlaps(line) }
	return line.Job == "" && slices.ContainsFunc(since, takesOver)
}

// credit counts a saved or parked backup for its source, and for its job.
func (t *tally) credit(h *history, l *client.Listing) {
	h.exists(l.Created)
	h.add(l, t.window)
	for i := range h.central {
		switch job := &h.central[i]; {
		case l.Job == job.name:
			job.add(l, job.span)
			job.noteRun(l, h.allLines.Before(l))
		case l.JobUnknown && !l.Parked && job.span.holds(l):
			job.unlabelled = true
		}
	}
	if l.Parked {
		if line := h.allLines.Of(l); line != nil {
			t.lines[line].add(l, t.window)
		}
		return
	}
	line := h.allLines.Add(l)
	job := t.lines[line]
	if job == nil {
		job = new(ownJob)
		t.lines[line] = job
	}
	if l.Created.Before(t.window.from) {
		job.before = later(job.before, l)
	}
	if job.add(l, t.window); job.last == l && !line.Previous.IsZero() {
		// A record below level 4 does not name the backup before it, so its gap may span some that a policy has thinned out.
		if job.gapIsDoubtful {
			job.gaps = job.gaps[:0]
		}
		job.gapIsDoubtful = l.JobUnknown || t.Made.Sub(l.Created) > client.RunningWindow
		job.gaps = append(job.gaps[max(len(job.gaps)+1-keptGaps, 0):], max(l.Created.Sub(line.Previous), time.Millisecond))
	}
}
