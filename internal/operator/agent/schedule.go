package agent

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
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
	// Served is when the last run that saved anything began. Every window that opened by then has had its backup.
	Served time.Time `json:"served"`
	// Asked is set from a request for a run until one has saved anything.
	Asked    bool          `json:"asked"`
	Failures int           `json:"failures"`
	Last     *api.JobState `json:"last"`
	// Saved are the timer's paths that the last run saved.
	Saved []string `json:"saved"`

	notBefore time.Time // zero until a run is owed
}

// placeOf returns a source's place among all that start in a window, from 0 up to 1. It is the same each night.
func placeOf(source string) float64 {
	sum := sha256.Sum256([]byte("start of " + source))
	return float64(binary.BigEndian.Uint32(sum[:])) / (math.MaxUint32 + 1)
}

// newTask owes the window that is open, if one is, and no earlier one.
func newTask(job *api.Job, window human.Hours, now time.Time) *task {
	t := &task{Job: job, Served: now, Last: &api.JobState{Job: job.Name}}
	if opened, closes := window.LastOpened(now); now.Before(closes) {
		t.Served = opened.Add(-time.Second)
	}
	return t
}

// plan settles when the run that is owed, if any, may start.
func (t *task) plan(window human.Hours, place float64, now time.Time) {
	// A clock that has been set back must not put off backups until it gets there again.
	if t.Served.After(now) {
		t.Served = now
	}
	if t.notBefore.Sub(now) > longestRetry {
		t.notBefore = now
	}
	opened, closes := window.LastOpened(now)
	part := func(of time.Duration) time.Duration { return time.Duration(place * startShare * float64(of)) }
	start := opened.Add(part(closes.Sub(opened)))
	if !t.Served.Before(opened) && t.Served.Before(start) && !now.Before(start) && now.Before(closes) {
		t.Served = start // it ran early, but is awake at its own time, so it need not be early tomorrow
	}
	before, beforeCloses := window.LastOpened(opened.Add(-time.Second))
	missedBefore, late := t.Served.Before(before.Add(part(beforeCloses.Sub(before)))), now.Sub(start)
	switch owed := missedBefore || t.Served.Before(opened) && late >= 0; {
	case !t.notBefore.IsZero():
	case t.Asked, owed && late.Abs() <= 2*longestSleep:
		t.notBefore = now
	case owed && now.Before(closes):
		t.notBefore = now.Add(part(min(catchUpSpread, closes.Sub(now))))
	case owed:
		t.notBefore = now.Add(part(catchUpSpread))
	}
}

func (t *task) isDue(now time.Time) bool { return !t.notBefore.IsZero() && !now.Before(t.notBefore) }

// end takes the outcome of a run.
func (t *task) end(began, now time.Time, saved bool) {
	if saved {
		t.Served, t.Asked, t.Failures, t.notBefore = began, false, 0, time.Time{}
		return
	}
	t.notBefore = now.Add(min(firstRetry<<min(t.Failures, 8), longestRetry))
	t.Failures++
}
