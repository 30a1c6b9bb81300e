package backup

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// outset is what a job's first attempt found. A case that is closed waits for the uploads that it sees, and so
// not for a job that is in its small try or between two attempts. Such a job must not go on to commit, except with its stand-in.
type outset struct {
	began  time.Time
	home   vault.Site
	cell   vault.CellID
	cutOff uint64
	known  bool
	// standIn is set from the small try on, until the job has no more use for one.
	standIn *standIn
}

// check is called once an attempt has begun. Any later closing waits for its upload.
func (o *outset) check(ctx context.Context, job *Job, id vault.BackupID, begun *api.BeginReply) error {
	// A first attempt can have missed a closing only if the job read something before it.
	unseen := !job.Began.IsZero()
	if o.known {
		unseen = o.home != id.Home() || o.cell != id.Cell() || o.cutOff != begun.CutOff
	}
	if age := time.Since(o.began); unseen && age >= api.ClosingGrace {
		if err := checkClosings(ctx, job, age); err != nil {
			return err
		}
	}
	if !o.known {
		o.home, o.cell, o.cutOff, o.known = id.Home(), id.Cell(), begun.CutOff, true
	}
	return nil
}

// checkClosings fails if a case of the job's source was being closed while it ran.
func checkClosings(ctx context.Context, job *Job, age time.Duration) error {
	_, err := api.CheckClosings.Call(ctx, job.Cluster.Anywhere(0).With(remote.Query), &api.ClosingsRequest{Source: job.Source, Age: int64(age)})
	if vault.KindOf(err) == vault.Stale {
		return vault.Rekind(vault.Unavailable, err) // no other attempt would do better
	}
	return err
}

// open begins an attempt. If it falls back on the stand-in, the run takes that one's context.
func (r *run) open(ctx context.Context) error {
	o := r.outset
	u, begun, err := begin(r.ctx, r.Job, r.tactics, r.fail)
	if err != nil {
		return err
	}
	if err = o.check(r.ctx, r.Job, u.id, begun); err == nil {
		if o.dropStandIn(); r.small && begun.MayStandIn {
			o.startStandIn(ctx, r.Job, standInAfter)
		}
	} else {
		u.end()
		u.abort(ctx)
		s := o.openStandIn()
		if s == nil {
			return err
		}
		r.fail(nil)
		r.ctx, r.fail, u, begun, o.standIn = s.ctx, s.fail, s.upload, s.begun, nil
	}
	if r.begun = begun; r.small {
		r.hello, r.save.run, r.save.limits, r.save.taking = u, r, api.SaveLimitsAt(r.Cluster.Map().Level()), true
	} else {
		r.upload = u
	}
	return nil
}

// errOvertaken ends an attempt whose Hello no longer holds.
var errOvertaken = vault.Errorf(vault.Stale, "the source has another last backup now, or an erasure case was reviewed meanwhile")

// needUpload returns the attempt's upload, which it opens if there has only been a Hello. A failure fails the run.
func (r *run) needUpload() (*upload, error) {
	r.opening.Lock()
	defer r.opening.Unlock()
	if r.upload == nil && !r.concluding && r.ctx.Err() == nil {
		r.save.stopTaking()
		r.check(r.carryOn())
	}
	if r.upload == nil {
		return nil, cmp.Or(context.Cause(r.ctx), errOvertaken)
	}
	return r.upload, nil
}

// carryOn opens an upload that can commit what has been read since the Hello.
func (r *run) carryOn() error {
	if s := r.outset.openStandIn(); s != nil {
		if !r.isAsAtHello(s.upload.id, s.begun) {
			return errOvertaken
		}
		r.upload, r.outset.standIn = s.upload, nil
		context.AfterFunc(s.ctx, func() { r.fail(context.Cause(s.ctx)) })
		context.AfterFunc(r.ctx, func() { s.fail(context.Cause(r.ctx)) })
		return nil
	}
	u, begun, err := begin(r.ctx, r.Job, tactics{}, r.fail)
	if err != nil {
		return err
	}
	if !r.isAsAtHello(u.id, begun) {
		u.end()
		u.abort(r.ctx)
		return errOvertaken
	}
	r.upload = u
	return nil
}

// isAsAtHello reports whether an upload pins the Hello's parent (R3), and no case has been reviewed or closed between the two.
func (r *run) isAsAtHello(id vault.BackupID, begun *api.BeginReply) bool {
	return id.Home() == r.hello.id.Home() && id.Cell() == r.hello.id.Cell() &&
		begun.CutOff == r.begun.CutOff && bytes.Equal(begun.Parent, r.begun.Parent)
}

// setConcluding returns the upload, or nil if none is open. While it is set, a read ahead in the parent opens none.
func (r *run) setConcluding(concluding bool) *upload {
	r.opening.Lock()
	defer r.opening.Unlock()
	r.concluding = concluding
	return r.upload
}
