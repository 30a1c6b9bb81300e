package report

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

// This file is the verdict on one source: a function of facts, which asks nothing and reads no clock.
// Only a listed backup that is not damaged makes a job or a source OK. What an agent says never does.

// The states of a source or a job in the window. Only a source is New or Retired.
const (
	OK         = "ok"
	Missed     = "missed"
	Incomplete = "incomplete"
	// Unknown means that the cluster could not give what the verdict needs.
	Unknown = "unknown"
	// Waiting means that no backup is owed yet.
	Waiting = "waiting"
	New     = "new"
	Retired = "retired"
)

// JobStates are those that a Job can have.
var JobStates = []string{OK, Missed, Incomplete, Unknown, Waiting}

// longestNightlyGap is the longest time between two backups of a job that runs every night.
const longestNightlyGap = 36 * time.Hour

// keptGaps is how many of the gaps between a job's backups give its interval.
const keptGaps = 7

// Job is the verdict on one job of one source.
type Job struct {
	// Name is empty for a job that runs without one, as from cron.
	Name string `json:"job"`
	// Central means that it is one of the cluster's jobs.
	Central bool   `json:"central"`
	State   string `json:"state"`
	// Cause is set if it is Missed or Incomplete, or Unknown with a run that failed. CaughtUp means that it has made up for that since.
	Cause    string `json:"cause,omitempty"`
	CaughtUp bool   `json:"caught_up,omitempty"`
	// Backup is its newest, if it has any.
	Backup       string      `json:"backup,omitempty"`
	Created      human.Exact `json:"created,omitzero"`
	LogicalBytes uint64      `json:"logical_bytes,omitempty"`
}

func (j Job) failed() bool { return j.State == Missed || j.State == Incomplete }

// span is a time in which a backup is wanted.
type span struct{ from, to time.Time }

// holds reports whether a backup began by the span's end, and was not committed before its start.
func (s span) holds(l *client.Listing) bool {
	return l != nil && !l.Created.Before(s.from) && !s.precedes(l)
}

// precedes reports whether a backup began after the span.
func (s span) precedes(l *client.Listing) bool { return l != nil && l.Created.Add(-l.Took).After(s.to) }

// record sums up the backups of a source or of a job, as seen from a span.
type record struct {
	// last is the newest that began by the span's end, and newest the newest of all.
	last, newest *client.Listing
	// intact is the newest that is not damaged.
	intact *client.Listing
	// whole and wholeSince say that one which lacks no file and no data is in the span, and after it.
	whole, wholeSince bool
	// parked and damaged say that such a one is in the span.
	parked, damaged bool
}

func (r *record) add(l *client.Listing, s span) {
	if l.Parked {
		r.parked = r.parked || s.holds(l)
		return
	}
	r.newest = later(r.newest, l)
	if !l.Damaged {
		r.intact = later(r.intact, l)
	}
	isWhole := !l.Incomplete && !l.Damaged
	if s.precedes(l) {
		r.wholeSince = r.wholeSince || isWhole
		return
	}
	r.last = later(r.last, l)
	r.whole = r.whole || s.holds(l) && isWhole
	r.damaged = r.damaged || s.holds(l) && l.Damaged
}

// flaw says why none of the backups in the span is whole.
func (r *record) flaw() string {
	if r.damaged {
		return causeDamaged
	}
	return api.CauseIncomplete
}

// circumstances are the facts that all sources share.
type circumstances struct {
	now    time.Time
	window span
	// nightBefore is the window before that one, if it is set hours.
	nightBefore span
	// jobsUnknown and agentsUnknown say that the cluster's jobs, and what its agents said, could not be listed.
	jobsUnknown, agentsUnknown bool
	// siteUnheard says that a site could not be asked what it has parked.
	siteUnheard bool
}

// facts are all that the verdict on a source goes by.
type facts struct {
	record
	// since is when it was first heard of, if that is known.
	since time.Time
	// named says that only a job or an agent names it. It has no credential, backup or bucket.
	named bool
	// retired says that it has credentials of its own, all revoked.
	retired bool
	central []centralJob
	lines   []ownJob
	// agent is nil if no node knows of one. lastCall is by the cluster's clocks.
	agent    *client.Machine
	lastCall time.Time
}

// centralJob is one of the cluster's jobs that cover a source.
type centralJob struct {
	name string
	*schedule
	record
	// unlabelled says that the source has a backup in the span whose job is not recorded.
	unlabelled bool
	// ranUntil is the date of its last backup so far. skipped is the last of its parts that lie between two backups, or zero.
	ranUntil time.Time
	skipped  jobfile.Run
	// lost are the parts that have only damaged backups, oldest first.
	lost []jobfile.Run
}

// schedule is when a central job was to save a source.
type schedule struct {
	// span is the window, widened to take in the last run that the job owed.
	span span
	// owed is when that run closed. It is zero if the job has owed none.
	owed time.Time
	// openFrom is set if a later run opened by the window's end, and has not closed yet. A backup since then stands for it.
	// It is also set if the job's hours were changed after the last run that it owed.
	openFrom time.Time
	// parts are the runs that a job with "every" owed, oldest first. Each needs a backup of its own.
	parts []jobfile.Run
	// keep is how long that job's backups stay, or 0 if it is left to a policy.
	keep time.Duration
}

// ownJob is a running line that no central job accounts for, such as a dump from cron.
type ownJob struct {
	name string
	record
	// before is its newest backup that is older than the window.
	before *client.Listing
	// gaps are the times between its last few backups up to last, oldest first.
	gaps []time.Duration
	// gapIsDoubtful says that the last of them is too old or too vague to count once there is another.
	gapIsDoubtful bool
	// mayBeRemoved says that it may be a central job's, which is no longer meant to run.
	mayBeRemoved bool
}

// verdict is how a source stands. cause and caughtUp are as in Job.
type verdict struct {
	state, cause string
	caughtUp     bool
	jobs         []Job
}

func (c *circumstances) judge(f *facts) verdict {
	inWindow := c.window.holds(f.last)
	if f.retired && !inWindow {
		return verdict{state: Retired}
	}
	v := verdict{jobs: make([]Job, 0, len(f.central)+len(f.lines))}
	for i := range f.central {
		v.jobs = append(v.jobs, c.judgeCentral(f, &f.central[i]))
	}
	for i := range f.lines {
		v.jobs = append(v.jobs, c.judgeOwn(&f.lines[i]))
	}
	failures := slices.DeleteFunc(slices.Clone(v.jobs), func(j Job) bool { return !j.failed() })
	allCaughtUp := !slices.ContainsFunc(failures, func(j Job) bool { return !j.CaughtUp })
	some := func(state string) bool {
		return slices.ContainsFunc(v.jobs, func(j Job) bool { return j.State == state })
	}
	absent := !inWindow && !c.runsAtOtherTimes(f, v.jobs)
	switch {
	case absent && c.isNew(f), f.named && len(failures) == 0:
		v.state = New
	case absent:
		v.state, v.cause = Missed, c.causeOfAbsence(f, failures)
		v.caughtUp = c.window.precedes(f.intact) && allCaughtUp
	case len(failures) > 0:
		v.state, v.cause, v.caughtUp = Incomplete, failures[0].Cause, allCaughtUp
	case inWindow && !f.whole:
		v.state, v.cause, v.caughtUp = Incomplete, f.flaw(), f.wholeSince
	case c.jobsUnknown || some(Unknown):
		v.state = Unknown
	case inWindow || some(OK):
		v.state = OK
	default:
		v.state = Waiting
	}
	return v
}

// isNew reports whether a source was first heard of after the window. A date that is still to come proves nothing.
func (c *circumstances) isNew(f *facts) bool {
	return f.since.After(c.window.to) && !f.since.After(c.now.Add(lateSlack))
}

// runsAtOtherTimes reports whether a source needs no backup in the window itself. That is so if only central jobs
// save it, and one of them was, or may have been, saved in its own hours.
// verdicts begin with those on its central jobs.
func (c *circumstances) runsAtOtherTimes(f *facts, verdicts []Job) bool {
	if c.jobsUnknown { // any job with a name may be central
		return len(verdicts) > 0 && !slices.ContainsFunc(verdicts, func(j Job) bool { return j.Name == "" || j.State != Waiting })
	}
	for i, j := range f.central {
		if verdicts[i].State != Missed && (j.span.holds(j.last) || j.unlabelled) {
			return len(f.lines) == 0
		}
	}
	return false
}

func (c *circumstances) judgeCentral(f *facts, j *centralJob) Job {
	job, wanted := jobWith(j.name, j.newest), j.span
	job.Central = true
	owed := j.owed.After(f.since)
	if j.span.holds(j.last) && j.last.Created.Before(j.openFrom) {
		wanted.from, owed = j.openFrom, false // the last run that closed is saved, and the next still has time
	}
	switch {
	case wanted.holds(j.last):
		job.saved(&j.record)
		if part, found := j.lastSkipped(f.since); found {
			job.State, job.CaughtUp = Incomplete, part.precedes(j.intact) && (job.State == OK || job.CaughtUp)
			job.Cause = c.causeOfMiss(part, f, j.name, &record{newest: j.newest, parked: j.parked})
		} else if part, found := j.lastLost(); found {
			job.CaughtUp = part.precedes(j.intact) && (job.State == OK || job.CaughtUp)
			job.State, job.Cause = Incomplete, causeDamaged
		}
	case j.unlabelled && !c.stillFails(wanted, f, j.name):
		job.State, job.Cause = Unknown, c.failureIn(wanted, f, j.name)
	case owed || j.parked || c.failureIn(wanted, f, j.name) != "": // a run that was tried was owed
		job.State, job.CaughtUp = Missed, wanted.precedes(j.intact)
		job.Cause = c.causeOfMiss(wanted, f, j.name, &j.record)
	default:
		job.State = Waiting
	}
	return job
}

func (c *circumstances) judgeOwn(j *ownJob) Job {
	job := jobWith(j.name, j.newest)
	switch {
	case c.window.holds(j.last):
		job.saved(&j.record)
	case !j.parked && !c.isOverdue(j):
		job.State = Waiting
	case j.parked:
		job.State, job.Cause, job.CaughtUp = Missed, api.CauseParked, c.window.precedes(j.intact)
	case j.mayBeRemoved:
		job.State = Unknown
	default:
		job.State, job.Cause, job.CaughtUp = Missed, causeSilent, c.window.precedes(j.intact)
	}
	return job
}

// isOverdue reports whether a job that has no backup in the window should have had one, by its own rhythm.
func (c *circumstances) isOverdue(j *ownJob) bool {
	if len(j.gaps) == 0 {
		return false
	}
	interval := slices.Sorted(slices.Values(j.gaps))[len(j.gaps)/2] // neither a run by hand nor an outage moves the median
	nightly := interval <= longestNightlyGap && c.nightBefore.holds(j.last)
	return nightly || c.end(c.window).Sub(j.last.Created) > 2*interval
}

// end returns a span's end, or the present if that is earlier.
func (c *circumstances) end(s span) time.Time { return earlier(s.to, c.now) }

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func jobWith(name string, newest *client.Listing) Job {
	s := describe(name, newest)
	return Job{Name: name, Backup: s.Backup, Created: s.Created, LogicalBytes: s.LogicalBytes}
}

// saved sets the state of a job that has a backup in its span.
func (j *Job) saved(r *record) {
	j.State = OK
	if !r.whole {
		j.State, j.Cause, j.CaughtUp = Incomplete, r.flaw(), r.wholeSince
	}
}
