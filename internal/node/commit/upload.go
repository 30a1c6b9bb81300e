package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/group"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A stored candidate brings its group a finished command, since its own upload holds its epochs, its parent and its key's secret.
// The group shares the entry in each log, the crossings, the high-water marks and the second asking of R19.
// Such groups have a queue of their own, so that no commit waits for packs that it does not need.

// commitStored returns no reply unless the candidate is logged, or another backup answers for it.
func (c *Committer) commitStored(ctx context.Context, b *Candidate) (*api.CommitReply, error) {
	record, err := c.Describe(b)
	if err != nil {
		return nil, err
	}
	verdict, err := c.judgeName(ctx, b)
	switch {
	case err != nil:
		return nil, err
	case verdict.earlier != nil:
		return &api.CommitReply{Backup: verdict.earlier}, nil
	case verdict.parked != nil:
		return c.answerParked(ctx, b.From, verdict.parked)
	}
	record.Once = verdict.condition
	if err := c.setConditions(ctx, b, b.charged(), &record); err != nil {
		return nil, c.UnlessRoomComes(ctx, b.Upload.ID(), vault.Busy, vault.NoEffect(err))
	}
	record.Ticket = b.Ticket()
	m := &member{Member: group.Member{ID: b.Upload.ID(), Source: b.Upload.Source}, committer: c, candidate: b}
	if !b.Alone { // or the twin has not been asked
		m.asked = b.Stored.Began
	}
	if m.command, err = c.Twin.ToCommit(ctx, b.Upload, record); err != nil {
		return nil, err
	}
	const commandBytes = rsm.MaxCommandBytes / 2
	if err := c.uploads.join(ctx, m, m.command.SizeVT()*(groupBytes/commandBytes)); err != nil {
		return nil, err
	}
	if m.Err != nil {
		return nil, m.Err
	}
	if m.Backup == nil { // it is parked, or the twin needs more than the group has sent
		return c.outcomeSince(ctx, b.From, m.ID, m.asked)
	}
	return &api.CommitReply{Backup: m.Backup.Listing()}, m.confirm(ctx)
}

// judgeName comes before the quota, since a repeat adds nothing.
func (c *Committer) judgeName(ctx context.Context, b *Candidate) (verdict onceVerdict, err error) {
	switch object := b.Manifest.Object; {
	case b.Alone && object != nil:
		err = vault.Errorf(vault.Invalid, "an object of a bucket cannot be parked")
	case b.HasRivals():
		verdict.condition, err = c.Objects.Judge(ctx, b.Upload, object, b.Past)
	case b.Once && b.Alone:
		verdict, err = c.judgeOnceAlone(ctx, b.From, b.Upload, b.Manifest)
		err = vault.NoEffect(err)
	case b.Once:
		verdict, err = c.judgeOnce(ctx, b.From, b.Upload, b.Manifest)
	}
	return verdict, err
}

// commitUploads is the commit of a queue of stored candidates.
func (c *Committer) commitUploads(ctx context.Context, members []*member, prepared func()) {
	prepared()
	defer timedCluster{waits: &c.waits, members: len(members)}.note("commit", time.Now())
	ctx, cancel := context.WithTimeout(ctx, longestPreparation)
	defer cancel()
	commands := make([]*catalog.Command, len(members))
	for i, m := range members {
		commands[i] = m.command
	}
	began := time.Now()
	refusals := c.Twin.LogCommits(ctx, commands)
	c.uploads.timeRound(began)
	var logged []vault.BackupID
	for i, m := range members {
		if m.Err = refusals[i]; m.Err == nil && !m.candidate.Alone {
			logged = append(logged, m.ID)
		}
	}
	committed, err := c.Twin.DecideCommits(ctx, logged)
	for _, m := range members {
		if m.Err != nil || m.candidate.Alone {
			continue
		}
		if m.Backup = committed[m.ID]; err != nil {
			m.Err = vault.Errorf(vault.Unknown, "backup %s may or may not be committed: %v", m.ID, err.Error())
		}
	}
}

// Outcome answers a commit whose upload has ended, perhaps by this very commit.
func (c *Committer) Outcome(ctx context.Context, from *vault.Identity, id vault.BackupID) (*api.CommitReply, error) {
	return c.outcomeSince(ctx, from, id, time.Time{})
}

// outcomeSince is Outcome for a backup about which the sites were last asked at some time (R19).
func (c *Committer) outcomeSince(ctx context.Context, from *vault.Identity, id vault.BackupID, asked time.Time) (*api.CommitReply, error) {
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
	return &api.CommitReply{Backup: backup}, c.confirmAgain(ctx, id, asked)
}

// UnlessRoomComes keeps the leftovers of interrupted backups from causing a refusal.
func (c *Committer) UnlessRoomComes(ctx context.Context, upload vault.BackupID, instead vault.Kind, err error) error {
	if vault.KindOf(err) == vault.Full && !quota.Refused(err) && c.Cleanup.MakeRoom(ctx, upload) {
		return vault.Errorf(instead, "%v; cleanup is making room", err.Error())
	}
	return err
}
