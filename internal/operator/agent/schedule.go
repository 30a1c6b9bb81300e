package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/jobfile"
)

const (
	// startShare is the part of a window over which starts are spread. The rest is for the last to finish in.
	startShare = 0.75
	// catchUpSpread spreads the machines that wake together, having slept through their starts.
	catchUpSpread = 15 * time.Minute
	// A failed run is tried again after firstRetry, and then after twice as long each time, up to longestRetry.
	firstRetry, longestRetry = 5 * time.Minute, time.Hour
)

// task is one job, and how it stands on this machine.
type task struct {
	Job *api.Job `json:"job"`
	// Since is when the machine got the job's schedule. It owes no run that had closed by then.
	Since time.Time `json:"since,omitzero"`
	// Served is when the last run that saved anything began. Every run that opened by then has had its backup.
	Served time.Time `json:"served"`
	// Began is when the last run began, however it went.
	Began time.Time `json:"began,omitzero"`
	// Asked is set from a request for a run until one that began after it has saved anything.
	Asked bool `json:"asked"`
	// Interrupted says that the agent was stopped during the last run.
	Interrupted bool `json:"interrupted,omitempty"`
	// Failures counts the runs in a row that saved nothing. The last of them ended when Last says.
	Failures int           `json:"failures"`
	Last     *api.JobState `json:"last"`

	notBefore  time.Time // zero until a run is owed
	askedInRun bool
	hadTurn    bool // since the agent started
}

// placeOf returns a source's place among all that start in a window, from 0 up to 1. It is the same each night.
func placeOf(source string) float64 {
	sum := sha256.Sum256([]byte("start of " + source))
	return float64(binary.BigEndian.Uint32(sum[:])) / (math.MaxUint32 + 1)
}

// newTask owes the run that is open, if one is, and no earlier one.
func newTask(job *api.Job, now time.Time) *task {
	return &task{Job: job, Since: now, Last: &api.JobState{Job: job.Name}}
}

// recall takes the nodes' record of a last run that the agent has forgotten. That can put a run off, and never starts one:
// the machine may have been rebuilt, and be waiting for its restore.
func (t *task) recall(last *api.JobState) {
	t.Last.Ended, t.Last.Cause, t.Failures = last.Ended, last.Cause, int(last.Failures)
	if !last.SavedNothing() {
		t.Served = time.UnixMilli(last.Ended)
	}
}

func (t *task) owes(r jobfile.Run) bool { return t.Served.Before(r.Opens) && r.Closes.After(t.Since) }

// plan settles when the run that is owed, if any, may start. place is the machine's, from placeOf.
func (t *task) plan(place float64, now time.Time) {
	// A clock that has been set back must not put off backups until it gets there again.
	for _, past := range []*time.Time{&t.Since, &t.Served, &t.Began} {
		if past.After(now) {
			*past = now
		}
	}
	if t.notBefore.Sub(now) > longestRetry {
		t.notBefore = now
	}
	schedule := jobfile.ScheduleOf(t.Job)
	last := schedule.LastOpened(now)
	part := func(of time.Duration) time.Duration { return time.Duration(place * startShare * float64(of)) }
	startOf := func(r jobfile.Run) time.Time { return r.Opens.Add(part(r.Closes.Sub(r.Opens))) }
	start, isOpen := startOf(last), now.Before(last.Closes)
	if !t.Served.Before(last.Opens) && t.Served.Before(start) && !now.Before(start) && isOpen {
		t.Served = start // it ran early, but is awake at its own time, so it need not be early tomorrow
	}
	before, late := schedule.Before(last), now.Sub(start)
	missedBefore := t.Served.Before(startOf(before)) && before.Closes.After(t.Since)
	switch owed := missedBefore || t.owes(last) && late >= 0; {
	case !t.notBefore.IsZero(), !owed && !t.Asked:
		return
	case t.Asked, late.Abs() <= 2*longestSleep:
		t.notBefore = now
	case isOpen:
		t.notBefore = now.Add(part(min(catchUpSpread, last.Closes.Sub(now))))
	default:
		t.notBefore = now.Add(part(catchUpSpread))
	}
	if retry := time.UnixMilli(t.Last.Ended).Add(t.retryGap()); t.Failures > 0 && retry.After(t.notBefore) { // a restart shortens no gap
		t.notBefore = retry
	}
}

func (t *task) retryGap() time.Duration {
	return min(firstRetry<<min(max(t.Failures-1, 0), 8), longestRetry)
}

func (t *task) isDue(now time.Time) bool { return !t.notBefore.IsZero() && !now.Before(t.notBefore) }

// nextOf returns the task to run now, or nil. Of those that are due, it is the one that has waited longest since it last began.
// One that was interrupted may outlast each day that its machine is on. So it also waits for those that are about to catch up,
// but for each of them only once: a job whose runs outlast its "every" is owed again whenever it ends.
func nextOf(tasks []*task, now time.Time) (next *task) {
	othersFirst := slices.ContainsFunc(tasks, func(t *task) bool {
		return !t.hadTurn && !t.Interrupted && t.Failures == 0 && !t.notBefore.IsZero()
	})
	for _, t := range tasks {
		if t.isDue(now) && (!t.Interrupted || !othersFirst) && (next == nil || t.Began.Before(next.Began)) {
			next = t
		}
	}
	return next
}

// ask has the job run at once. A run under way may have begun too soon for whoever asks, so another follows it.
func (t *task) ask() {
	t.Asked, t.askedInRun, t.Failures, t.notBefore = true, t.Last.Running, 0, time.Time{}
}

// change takes an edit of the job.
func (t *task) change(job *api.Job, now time.Time) {
	old, isRetrying := jobfile.ScheduleOf(t.Job), t.Failures > 0 && !t.notBefore.IsZero()
	if old != jobfile.ScheduleOf(job) {
		closed := old.LastOpened(now)
		if now.Before(closed.Closes) {
			closed = old.Before(closed)
		}
		if !t.owes(closed) || t.Last.Running { // otherwise it has missed a run, and still catches up
			t.Since, t.notBefore = now, time.Time{}
		}
	}
	t.Job, t.Failures = job, 0
	if isRetrying { // a mended job need not wait out its failures
		t.Asked, t.notBefore = true, time.Time{}
	}
}

func (t *task) begin(now time.Time) {
	t.Began, t.Interrupted, t.askedInRun, t.hadTurn = now, true, false, true
	t.Last.Running, t.Last.DoneBytes = true, 0
}

// end takes the outcome of a run.
func (t *task) end(now time.Time, cause, message string) {
	t.Last = &api.JobState{Job: t.Job.Name, DoneBytes: t.Last.DoneBytes, Ended: now.UnixMilli(), Cause: cause, Error: message}
	t.Interrupted = cause == api.CauseKilled
	if t.Last.SavedNothing() {
		t.Failures++
		t.notBefore = now.Add(t.retryGap())
	} else {
		t.Served, t.Asked, t.Failures, t.notBefore = t.Began, false, 0, time.Time{}
	}
	if t.askedInRun {
		t.ask()
	}
}
