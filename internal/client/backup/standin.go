package backup

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// No log knows of a small try, so a closing would turn a slow one away, and the job would have to give up. Such a job therefore opens an
// upload beside its try. A closing waits for that, and the job goes on with it if it outgrows the Save, or may not start afresh.
// An upload costs the nodes more than the Save does. So for its first seconds the job only asks whether a closing has been announced.

const (
	// standInAfter leaves the upload the other half of a closing's grace to get into the log.
	standInAfter = api.ClosingGrace / 2
	// leastTry is what a try gets although its Hello has used that time up.
	leastTry = standInAfter / 4
	// From longRead on it opens one without asking. If it is still reading, it does so although a flooded node has allowed none.
	longRead = 5 * standInAfter
)

// standIn is such an upload, or the wait for one.
type standIn struct {
	ctx  context.Context
	fail context.CancelCauseFunc

	stop   context.CancelFunc // the wait
	done   chan struct{}      // closed once upload and begun stay as they are
	upload *upload
	begun  *api.BeginReply
}

// startStandIn follows the small try's check.
func (o *outset) startStandIn(ctx context.Context, job *Job, after time.Duration) {
	s := &standIn{done: make(chan struct{})}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	waiting, stop := context.WithCancel(s.ctx)
	s.stop, o.standIn = stop, s
	go func() {
		defer close(s.done)
		wait := max(after-time.Since(o.began), leastTry)
		for due := o.awaitNeed(waiting, job, wait); due; due = pace.Sleep(waiting, wait) {
			wait *= 2
			u, begun, err := begin(s.ctx, job, tactics{standIn: true}, s.fail)
			if err != nil {
				continue // the small try may well succeed
			}
			if o.check(s.ctx, job, u.id, begun) == nil {
				s.upload, s.begun = u, begun
			} else {
				u.end()
				u.abort(s.ctx)
			}
			return
		}
	}()
}

// awaitNeed returns true once a closing may have been announced, or the job has run for long. It returns false if ctx ends first.
func (o *outset) awaitNeed(ctx context.Context, job *Job, wait time.Duration) bool {
	for pace.Sleep(ctx, wait) {
		asked := time.Now()
		// Below this level a node may not allow for the question's time.
		if asked.Sub(o.began) >= longRead || job.Cluster.Map().Level() < vault.LineLevel || !o.noClosing(ctx, job) {
			return ctx.Err() == nil
		}
		wait = standInAfter - time.Since(asked)
	}
	return false
}

// noClosing reports whether a node has said so in time. It is asked where the Hello was, if that is in the first cell.
func (o *outset) noClosing(ctx context.Context, job *Job) bool {
	ctx, cancel := context.WithTimeout(ctx, api.ClosingsPatience)
	defer cancel()
	route := job.Cluster.Anywhere(0).Together(job.Source).At(o.home).With(remote.BestEffort)
	_, err := api.CheckClosings.Call(ctx, route, &api.ClosingsRequest{Source: job.Source, Age: int64(time.Since(o.began) + api.ClosingGrace + api.ClosingsPatience)})
	return err == nil
}

// expectLongRead is for a source that takes more than one batch. It returns what to call once all is read.
func (r *run) expectLongRead() (done func()) {
	r.opening.Lock()
	defer r.opening.Unlock()
	if r.upload != nil || r.outset.standIn != nil {
		return func() {}
	}
	r.outset.startStandIn(r.interrupt, r.Job, longRead)
	return r.outset.standIn.stop
}

// openStandIn returns the stand-in if it is open, and gives up the wait for one.
func (o *outset) openStandIn() *standIn {
	s := o.standIn
	if s == nil {
		return nil
	}
	s.stop()
	if <-s.done; s.upload == nil || s.ctx.Err() != nil {
		return nil
	}
	return s
}

// dropStandIn ends one that is not needed.
func (o *outset) dropStandIn() {
	s := o.standIn
	if s == nil {
		return
	}
	s.fail(nil)
	if <-s.done; s.upload != nil {
		s.upload.end()
		s.upload.abort(s.ctx)
	}
	o.standIn = nil
}
