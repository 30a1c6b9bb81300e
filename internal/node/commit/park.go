package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup that is parked after the twin has come back waits commitPatience to be committed.
const commitPatience, commitPoll = 5 * time.Second, 20 * time.Millisecond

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
