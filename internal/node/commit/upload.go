package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// commitUpload logs a candidate that has an upload of its own, and whose chunks and key are durable.
func (c *Committer) commitUpload(ctx context.Context, b *Candidate) (*api.CommitReply, error) {
	record, err := c.Describe(b)
	if err != nil {
		return nil, err
	}
	charged := b.charged()
	charged.Completes = record.Object.Completes()
	if b.Alone {
		record.Ticket = b.Ticket()
		return c.park(ctx, b, record, charged)
	}
	switch {
	case record.Object.HasRivals():
		if record.Once, err = c.Objects.Judge(ctx, b.Upload, record.Object); err != nil {
			return nil, err
		}
	case b.Once: // before the quota, since a repeat adds nothing
		verdict, err := c.judgeOnce(ctx, b.From, b.Upload, b.Manifest)
		if err != nil {
			return nil, err
		}
		if verdict.earlier != nil {
			return &api.CommitReply{Backup: verdict.earlier}, nil
		}
		if verdict.parked != nil {
			return c.answerParked(ctx, b.From, verdict.parked)
		}
		record.Once = verdict.condition
	default:
		record.Waived |= catalog.AnyName
	}
	if record.Charge, err = c.Quotas.Charge(ctx, charged); err != nil {
		return nil, c.UnlessRoomComes(ctx, b.Upload.ID(), vault.Busy, vault.NoEffect(err))
	}
	record.Waived |= catalog.QuotaWaiver(record.Charge)
	record.Ticket, record.Caller, record.Terms = b.Ticket(), b.From, b.Terms
	backup, err := c.Twin.Commit(ctx, b.Upload, record)
	if err != nil {
		return nil, err
	}
	return &api.CommitReply{Backup: backup}, c.confirmAgain(ctx, b.Upload.ID(), b.Stored.Began)
}

// Outcome answers a commit whose upload has ended, perhaps by this very commit.
func (c *Committer) Outcome(ctx context.Context, from *vault.Identity, id vault.BackupID) (*api.CommitReply, error) {
	if parked := c.shownParked(id); parked != nil {
		return c.answerParked(ctx, from, parked)
	}
	backup, err := c.Twin.Outcome(ctx, id)
	if err != nil {
		return nil, err
	}
	if backup.Source != "" && !from.Owns(backup.Source) {
		return nil, vault.Errorf(vault.Denied, "backup %s belongs to another source", id)
	}
	return &api.CommitReply{Backup: backup}, c.confirmAgain(ctx, id, time.Time{})
}

// UnlessRoomComes keeps the leftovers of interrupted backups from causing a refusal.
func (c *Committer) UnlessRoomComes(ctx context.Context, upload vault.BackupID, instead vault.Kind, err error) error {
	if vault.KindOf(err) == vault.Full && !quota.Refused(err) && c.Cleanup.MakeRoom(ctx, upload) {
		return vault.Errorf(instead, "%v; cleanup is making room", err.Error())
	}
	return err
}
