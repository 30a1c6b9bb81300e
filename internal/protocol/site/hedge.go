package site

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// A hedge is a second call, to a spare, while the first is still under way. It is made only once the first call's
// fellows have answered, so when all nodes are slow there is none. It is also rationed, so being late adds little work.
const (
	// LeastHedge is added to the time that its fellows took before a call counts as late.
	LeastHedge = 30 * time.Millisecond
	// A node earns one hedge with every roundsPerHedge rounds of calls, and saves up to savedHedges.
	roundsPerHedge = 20
	savedHedges    = 8
	// lateWaits times this process's longest wait for a processor is added too, since the answer may be here unread.
	lateWaits = 2
)

// Hedges is a node's ration. The zero value has earned none yet.
type Hedges struct {
	// Lateness is the process's, and may be nil.
	Lateness *pace.Lateness
	rounds   atomic.Int64
}

// After counts a round of calls, in which the first to answer have taken so long. It returns the time after which the others are late.
func (h *Hedges) After(fellows time.Duration) time.Duration {
	if h.rounds.Add(1) > savedHedges*roundsPerHedge {
		h.rounds.Add(-1)
	}
	if h.Lateness == nil {
		return LeastHedge + fellows
	}
	return LeastHedge + fellows + lateWaits*h.Lateness.Noted()
}

// Take reports whether the ration has a hedge left, and uses it.
func (h *Hedges) Take() bool {
	if h.rounds.Add(-roundsPerHedge) < 0 {
		h.rounds.Add(roundsPerHedge)
		return false
	}
	return true
}

// StuckHedge is added to the time that its fellows took before a call goes to a spare whatever the ration.
const StuckHedge = 300 * time.Millisecond

// Laggards tells a round of calls when to turn to spares: early if the ration allows, and again at growing intervals.
type Laggards struct {
	hedges *Hedges
	began  time.Time
	timer  *time.Timer
	early  bool // the timer is set for a rationed hedge
}

// BeginRound is called as the calls are sent.
func (h *Hedges) BeginRound() *Laggards { return &Laggards{hedges: h, began: time.Now()} }

// FellowsAnswered starts the wait for the others. Only its first call counts.
func (l *Laggards) FellowsAnswered() {
	if l.timer == nil {
		l.timer, l.early = time.NewTimer(l.hedges.After(time.Since(l.began))), true
	}
}

// Await returns the next outcome of the round. If none has come, its error is ctx's, or nil if it is time for spares.
func Await[T any](ctx context.Context, l *Laggards, outcomes <-chan T) (outcome T, came bool, err error) {
	for {
		var due <-chan time.Time
		if l.timer != nil {
			due = l.timer.C
		}
		select {
		case outcome = <-outcomes:
			return outcome, true, nil
		case <-ctx.Done():
			return outcome, false, context.Cause(ctx)
		case <-due:
		}
		if len(outcomes) > 0 {
			l.timer.Reset(0)
			continue
		}
		early := l.early
		if l.early = false; early && !l.hedges.Take() {
			l.timer.Reset(StuckHedge - LeastHedge)
			continue
		}
		l.timer.Reset(StuckHedge + time.Since(l.began))
		return outcome, false, nil
	}
}

// Overdue reports whether the round has lasted long enough for the last turn to spares to have needed no ration.
func (l *Laggards) Overdue() bool { return time.Since(l.began) >= StuckHedge }
