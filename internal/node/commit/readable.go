package commit

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// No backup is acknowledged until both sites have lately confirmed that they can read its key and all of its chunks (R19).

// confirmationTTL is how long a site's answer counts.
const confirmationTTL = 2 * time.Second

// confirmTogether asks once more about all of a group's backups whose confirmation has grown old. It gives no verdict:
// a member that does not get a yes here asks by itself, and so no other waits long for its cells.
func (c *Committer) confirmTogether(ctx context.Context, members []*member) {
	var (
		overdue  []*member
		own      []refset.Set
		keysOpen []func(context.Context) error
	)
	all := refset.Set{}
	for _, m := range members {
		if m.Backup == nil || m.Err != nil || m.candidate.Alone || time.Since(m.asked) < confirmationTTL {
			continue
		}
		if refs, err := c.Twin.Refs(m.ID); err == nil {
			overdue, own = append(overdue, m), append(own, refs)
			all.Merge(refs)
		}
	}
	if len(overdue) < 2 {
		return
	}
	chunks := c.Claims.Confirm(all, site.ElectionPatience)
	for _, m := range overdue {
		keysOpen = append(keysOpen, c.Keys.Confirm(m.Backup))
	}
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	unreadable, _ := chunks(ctx) // silence is among the misses
	for i, m := range overdue {
		m.reconfirmed = unreadable.Without(own[i]).Len() == unreadable.Len() && keysOpen[i](ctx) == nil
	}
	if ctx.Err() != nil { // the wait for some has aged the answers for the others
		for _, m := range overdue {
			m.reconfirmed = false
		}
	}
}

// confirm is the last step before a member is acknowledged.
func (m *member) confirm(ctx context.Context) error {
	if m.reconfirmed {
		return nil
	}
	return m.committer.confirmAgain(ctx, m.ID, m.asked)
}

// confirmAgain asks anew about a committed backup, unless it was confirmed since a time that is recent. A commit
// that was held up may have outlasted some disks.
func (c *Committer) confirmAgain(ctx context.Context, id vault.BackupID, since time.Time) error {
	if time.Since(since) < confirmationTTL {
		return nil
	}
	refs, err := c.Twin.Refs(id)
	if b := c.committed(id); b != nil && err == nil {
		err = c.ConfirmWhole(ctx, b, refs)
	}
	if err == nil || c.committed(id) == nil { // it may have been erased, or have expired
		return nil
	}
	return vault.Errorf(vault.Unknown, "backup %s is logged, but is not known to be whole at both sites: %v", id, err.Error())
}

func (c *Committer) committed(id vault.BackupID) (b *catalog.Backup) {
	c.Log.View(func(state rsm.Reader) { b = catalog.GetBackup(state, id) })
	return b
}

// ConfirmWhole fails unless both sites now say that they can read a backup's key and chunks. It need not be filed at either.
func (c *Committer) ConfirmWhole(ctx context.Context, b *catalog.Backup, refs refset.Set) error {
	keyOpens := c.Keys.Confirm(b)
	unreadable, err := c.Claims.Confirm(refs, site.CallTimeout)(ctx)
	if err != nil {
		return err
	}
	if len(unreadable) > 0 {
		return vault.Errorf(vault.Unavailable, "one of the sites cannot read %d of its chunks now", unreadable.Len())
	}
	return keyOpens(ctx)
}

// ConfirmRepeat is the last step of a repeated commit, for a version that an earlier request has made.
func (c *Committer) ConfirmRepeat(ctx context.Context, id vault.BackupID) error {
	return c.confirmAgain(ctx, id, time.Time{})
}
