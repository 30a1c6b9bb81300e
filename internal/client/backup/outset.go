package backup

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// outset is what a job's first attempt found. A case that is closed waits for the uploads that it sees, and so
// not for a job that is in its small try or between two attempts. Such a job must not go on to commit.
type outset struct {
	began  time.Time
	home   vault.Site
	cell   vault.CellID
	cutOff uint64
	known  bool
}

// check is called once an attempt has begun. Any later closing waits for its upload.
func (o *outset) check(ctx context.Context, job *Job, id vault.BackupID, begun *api.BeginReply) error {
	if !o.known {
		o.home, o.cell, o.cutOff, o.known = id.Home(), id.Cell(), begun.CutOff, true
		return nil
	}
	age := time.Since(o.began)
	if age < api.ClosingGrace || o.home == id.Home() && o.cell == id.Cell() && o.cutOff == begun.CutOff {
		return nil
	}
	_, err := api.CheckClosings.Call(ctx, job.Cluster.Anywhere(0).With(remote.Query), &api.ClosingsRequest{Source: job.Source, Age: int64(age)})
	if vault.KindOf(err) == vault.Stale {
		return vault.Rekind(vault.Unavailable, err) // no other attempt would do better
	}
	return err
}
