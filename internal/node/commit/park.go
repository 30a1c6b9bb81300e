package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// A backup that is parked after the twin has come back waits commitPatience to be committed.
const commitPatience, commitPoll = 5 * time.Second, 20 * time.Millisecond

// park takes the place of the commit, once all is durable at this site (R24).
func (c *Committer) park(ctx context.Context, b *Candidate, record twin.Commit, charged quota.Backup) (_ *api.CommitReply, err error) {
	if b.Manifest.Object != nil {
		return nil, vault.Errorf(vault.Invalid, "an object of a bucket cannot be parked")
	}
	if b.Once {
		verdict, err := c.judgeOnceAlone(ctx, b.From, b.Upload, b.Manifest)
		if err != nil {
			return nil, vault.NoEffect(err)
		}
		if verdict.parked != nil {
			return c.answerParked(ctx, b.From, verdict.parked)
		}
		record.Once = verdict.condition
	} else {
		record.Waived |= catalog.AnyName
	}
	if record.Charge, err = c.Quotas.ChargeParked(ctx, charged); err != nil {
		return nil, vault.NoEffect(err)
	}
	record.Waived |= catalog.QuotaWaiver(record.Charge)
	record.Parking = &catalog.Parking{Once: b.Once, Caller: api.CallerOf(b.From)}
	if err := c.Twin.Park(ctx, b.Upload, record); err != nil {
		return nil, err
	}
	return c.Outcome(ctx, b.From, b.Upload.ID())
}

func (c *Committer) shownParked(id vault.BackupID) (b *catalog.Backup) {
	c.Log.View(func(state rsm.Reader) { b = catalog.ShownParked(state, id) })
	return b
}

// answerParked acknowledges a parked backup, once the high-water marks cover it.
func (c *Committer) answerParked(ctx context.Context, from *vault.Identity, b *catalog.Backup) (*api.CommitReply, error) {
	if !from.Owns(b.Source) {
		return nil, vault.Errorf(vault.Denied, "backup %s belongs to another source", b.ID())
	}
	if err := c.MarkAlone(ctx); err != nil {
		return nil, vault.Errorf(vault.Unknown, "backup %s may or may not be parked: %v", b.ID(), err.Error())
	}
	for began := time.Now(); c.Twin.InTouch() && !c.Twin.TwinAway(ctx) && time.Since(began) < commitPatience; {
		if c.shownParked(b.ID()) == nil {
			return c.Outcome(ctx, from, b.ID())
		}
		if !pace.Sleep(ctx, commitPoll) {
			break
		}
	}
	return &api.CommitReply{Backup: b.Listing()}, nil
}
