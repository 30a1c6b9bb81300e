package pace

import "time"

const (
	// mostStep bounds the factor by which one round changes a window.
	mostStep = 4
	// A full window hides that its device is late no more. So such a one is cut once in probeRounds.
	probeRounds = 32
	// A step counts as lost after lostAfter times the target.
	lostAfter = 8
	// A window that has been unused for staleAfter is cut back, since its device may have changed.
	staleAfter = time.Minute
)

// WindowLimits bound a Window. The sizes are in its user's unit, such as bytes.
type WindowLimits struct {
	Least, First, Rested, Most int64
	// Queue is the time for which the window's work may hold up other work.
	Queue time.Duration
}

// Window bounds the work in the queue of a link or a disk to what that finishes within a target time. So the device
// stays busy, and nothing else waits behind much. For example, a link of 1 MB/s and a target of 0.2 s give 200 KB.
//
// A device that is only late must not be taken for a slow one. So the target includes the base, which is the least time
// that steps have taken. If even the least window is late, it cannot be the cause, and its time becomes the base.
//
// It is not safe for concurrent use.
type Window struct {
	limits         WindowLimits
	size, inFlight int64
	base           time.Duration
	counted        time.Time // how far the round's busy time goes
	round          round
	rounds         int
	late           bool // the last round was
}

// round is what has happened since the window was last judged.
type round struct {
	busy    time.Duration // with some work in flight
	done    int64
	steps   int
	took    time.Duration // by all the steps
	limited bool
	// overfull says that more than the window was in flight, as after it has shrunk.
	overfull bool
}

// Round is what a window's worth of work has shown.
type Round struct {
	PerSecond float64
	// Full says that steps queued at the device while more work waited for the window.
	Full bool
}

// NewWindow returns a window of the first size.
func NewWindow(limits WindowLimits) *Window {
	return &Window{limits: limits, size: limits.First, base: limits.Queue, counted: time.Now()}
}

// Size returns how much may be in flight.
func (w *Window) Size() int64 {
	if w.inFlight == 0 && time.Since(w.counted) > staleAfter {
		w.size, w.round = min(w.size, w.limits.Rested), round{}
	}
	return w.size
}

// Share returns how much one of so many users may begin now. That is never under the least window.
func (w *Window) Share(users int64) int64 { return max(min(w.Size()/users, w.Room()), w.limits.Least) }

// Room returns how much more may begin. It is below zero while a window that has shrunk empties.
func (w *Window) Room() int64 { return w.Size() - w.inFlight }

// Target returns how long a step should take.
func (w *Window) Target() time.Duration { return w.limits.Queue + w.base*3/2 }

// LostAfter returns the age at which a step says no more about the device.
func (w *Window) LostAfter() time.Duration { return lostAfter * w.Target() }

// Limited notes that more work would have begun. Only then does the window grow.
func (w *Window) Limited() { w.round.limited = true }

// Begin notes a step's start.
func (w *Window) Begin(amount int64) { w.add(amount) }

// End notes its end, whether or not it succeeded.
func (w *Window) End(amount int64) { w.add(-amount) }

func (w *Window) add(amount int64) {
	now := time.Now()
	if w.inFlight > 0 {
		w.round.busy += min(now.Sub(w.counted), w.LostAfter())
	}
	w.round.overfull = w.round.overfull || max(w.inFlight, w.inFlight+amount) > w.size
	w.inFlight, w.counted = w.inFlight+amount, now
}

// Done follows End for a step that has succeeded, and reports whether that ends a round.
func (w *Window) Done(amount int64, took time.Duration) (_ Round, ended bool) {
	r, target := &w.round, w.Target()
	r.done, r.steps, r.took = r.done+amount, r.steps+1, r.took+min(took, w.LostAfter())
	if r.done < w.size && r.busy < 2*target {
		return Round{}, false
	}
	mean := r.took / time.Duration(r.steps)
	rate := float64(r.done) / max(r.busy, mean, time.Microsecond).Seconds()
	w.resize(int64(min(rate*target.Seconds(), float64(w.limits.Most))), mean)
	w.base = min(w.base, mean)
	full := r.limited && mean > (w.base+w.Target())/2
	w.round = round{}
	return Round{rate, full}, true
}

// resize takes what the device has finished in the target time, and how long the round's steps took.
func (w *Window) resize(fits int64, mean time.Duration) {
	wasLate, hasDelay := w.late, w.base > w.limits.Queue
	w.rounds, w.late = w.rounds+1, mean > w.Target()
	switch {
	case w.late && w.size == w.limits.Least:
		if !w.round.overfull {
			w.base, w.late = mean, false
		}
	case w.late && !wasLate:
		w.size = max(min(fits, w.size), w.size/mostStep)
	case w.late, hasDelay && w.rounds%probeRounds == 0:
		w.size /= mostStep
	case !w.round.limited:
	case hasDelay && mean < w.base+w.base/8: // the time has not grown with the size
		w.size *= mostStep
	default:
		w.size = min(max(fits, w.size), w.size*mostStep)
	}
	w.size = min(max(w.size, w.limits.Least), w.limits.Most)
}
