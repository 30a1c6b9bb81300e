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

const (
	// confirmationTTL is how long a site's answer counts.
	confirmationTTL = 2 * time.Second
	// answeringTime allows for waking a group's members, each of which would ask by itself if the time ran out meanwhile.
	answeringTime = confirmationTTL / 8
)

// overdue is a backup that must be confirmed anew.
type overdue struct {
	*member
	refs refset.Set
}

// confirmTogether asks once more about all of a group's backups whose confirmation has grown old. It gives no verdict:
// a member that does not get a yes here asks by itself, and so no other waits long for its cells.
func (c *Committer) confirmTogether(ctx context.Context, members []*member) {
	var asking []overdue
	for _, m := range members {
		if m.Backup == nil || m.Err != nil || m.candidate.Alone || time.Since(m.asked) < confirmationTTL-answeringTime {
			continue
		}
		if refs, err := c.Twin.Refs(m.ID); err == nil {
			asking = append(asking, overdue{m, refs})
		}
	}
	defer timedCluster{waits: &c.waits, members: len(asking)}.note("confirm_again", time.Now())
	// If the wait for some has aged the answers for the others, those ask again without them.
	for tries := 0; tries < 2 && len(asking) > 1; tries++ {
		var timely bool
		if asking, timely = c.confirmed(ctx, asking); timely {
			for _, m := range asking {
				m.reconfirmed = true
			}
			return
		}
	}
}

// confirmed returns the backups that both sites say they can read, and whether all answers came in time.
func (c *Committer) confirmed(ctx context.Context, asking []overdue) (whole []overdue, timely bool) {
	all, keysOpen := refset.Set{}, make([]func(context.Context) error, len(asking))
	for i, m := range asking {
		all.Merge(m.refs)
		keysOpen[i] = c.Keys.Confirm(m.Backup)
	}
	chunks := c.Claims.Confirm(all, site.ElectionPatience)
	ctx, cancel := context.WithTimeout(ctx, site.ElectionPatience)
	defer cancel()
	unreadable, _ := chunks(ctx) // silence is among the misses
	for i, m := range asking {
		if unreadable.Without(m.refs).Len() == unreadable.Len() && keysOpen[i](ctx) == nil {
			whole = append(whole, m)
		}
	}
	return whole, ctx.Err() == nil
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
