package backup

import (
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
func (r *run) open(ctx context.Context) (begun *api.BeginReply, err error) {
	o := r.outset
	if r.upload, begun, err = begin(r.ctx, r.Job, r.tactics, r.fail); err != nil {
		return nil, err
	}
	if err = o.check(r.ctx, r.Job, r.upload.id, begun); err == nil {
		if o.dropStandIn(); r.small && begun.MayStandIn {
			o.startStandIn(ctx, r.Job)
		}
		return begun, nil
	}
	r.upload.end()
	r.upload.abort(ctx)
	s := o.takeStandIn()
	if s == nil {
		return nil, err
	}
	r.fail(nil)
	r.ctx, r.fail, r.upload = s.ctx, s.fail, s.upload
	return s.begun, nil
}
