package backup

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// No log knows of a small try, so a closing would turn a slow one away, and the job would have to give up. Such a job therefore opens an
// upload beside its try. A closing waits for that, and the job goes on with it if it outgrows the Save, or may not start afresh.

const (
	// standInAfter leaves the upload the other half of a closing's grace to get into the log.
	standInAfter = api.ClosingGrace / 2
	// leastTry is what a try gets although its Hello has used that time up.
	leastTry = standInAfter / 4
	// A flooded node allows no stand-in. A job that is still reading after longRead opens one anyway, since the flood is not why.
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
		for wait := max(after-time.Since(o.began), leastTry); pace.Sleep(waiting, wait); wait *= 2 {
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
