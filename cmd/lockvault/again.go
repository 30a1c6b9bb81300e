package main

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/human"
)

// maxChoices bounds how often one command looks for "latest", while the newest backups are being erased.
// One site may list a backup for a moment after the other has removed it.
const maxChoices, choicePause = 10, 200 * time.Millisecond

// readChosen runs a read of the backup that an argument names. The read reports whether it has given anything.
// If "latest" has gone before that, an older backup is the latest now, and "no such backup" would be untrue.
func (a *app) readChosen(ctx context.Context, text string, of choice, read func(*client.Client, client.BackupID) (gave bool, _ error)) error {
	for range maxChoices {
		c, id, err := a.chosenBackup(ctx, text, of)
		if err != nil {
			return err
		}
		gave, err := read(c, id)
		if gave || !isRelative(text) || !errors.Is(err, client.NotFound) || !hasGone(ctx, c, id) || !pace.Sleep(ctx, choicePause) {
			return err
		}
	}
	return vault.Errorf(vault.Unavailable, "the source's newest backups keep being removed: try again")
}

// hasGone tells a backup that has been removed from one that lacks a path.
func hasGone(ctx context.Context, c *client.Client, id client.BackupID) bool {
	l, err := c.Describe(ctx, id)
	if err == nil && l.Unconfirmed {
		err = c.Walk(ctx, id, "", func(*client.Entry) error { return fs.SkipDir })
	}
	return errors.Is(err, client.NotFound)
}

// resume follows a restore of "latest" that has failed. It returns the backup with which the same command carries on, if
// an earlier run has placed a part of that, and a newer one has been saved since.
func (a *app) resume(ctx context.Context, text string, of choice, tried client.BackupID, dest string, refusal error) (id client.BackupID, found bool) {
	if !isRelative(text) {
		return id, false
	}
	earlier := a.client.Unfinished(ctx, dest, of.options(text), refusal)
	if earlier == nil || earlier.ID == tried {
		return id, false
	}
	a.note("resuming the restore of backup %s, made %s, although there is a newer one", earlier.ID, human.Time(earlier.Created))
	return earlier.ID, true
}
