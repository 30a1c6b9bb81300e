package history

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// trailLag is how long before a cell loses its log an entry may be missing from the twin's copy of
// its trail. The manual says about a second.
const trailLag = 5 * time.Second

const trailComplete = "the audit trail has every change and restore"

// entry is a kind of entry in the audit trail.
type entry struct {
	id     client.BackupID
	action string
}

// audited compares the audit trail with what the clients were told.
func (r *run) audited(ctx context.Context) error {
	r.mu.Lock()
	events := slices.Clone(r.events)
	r.mu.Unlock()
	trail := map[entry]int{}
	for event, err := range r.admin.Audit(ctx) {
		if err != nil {
			return err
		}
		if event.Backup != nil && event.Refused == "" {
			trail[entry{*event.Backup, event.Action}]++
		}
	}
	if missing := unaudited(events, trail); len(missing) > 0 {
		return vault.Errorf(vault.Damaged, "%d requests are not in the trail, such as %v", len(missing), missing[:min(3, len(missing))])
	}
	return nil
}

// unaudited returns the requests that were done and have no entry, and the restores that found a saved
// backup gone which the trail shows neither erased nor expired. It uses the trail up.
func unaudited(events []*Event, trail map[entry]int) (missing []*Event) {
	lost := losses(events)
	saved, ended := map[client.BackupID]*Event{}, map[client.BackupID]bool{}
	for kind := range trail {
		ended[kind.id] = ended[kind.id] || kind.action == verbErase || kind.action == verbRedact || kind.action == "expire"
	}
	for _, e := range events {
		kind := entry{e.ID, e.Verb}
		switch {
		case e.Verb == verbBackup:
			if e.Answer == done {
				saved[e.ID] = e
			}
		case e.Verb == verbRestore && e.Answer == notFound && saved[e.ID] != nil && !ended[e.ID] && !mayBeEarly(e, saved[e.ID]):
			missing = append(missing, e)
		case e.Answer != done || e.ID == client.BackupID{}:
		case slices.ContainsFunc(lossesOf(lost, e.ID), func(f *Event) bool { return mayBeLost(e, f) }):
		case e.Verb == verbErase && trail[kind] > 0: // several requests may share one erasure
		case trail[kind] > 0:
			trail[kind]--
		default:
			missing = append(missing, e)
		}
	}
	return missing
}

// mayBeEarly says whether a restore can have reached the twin before the commit did. The home lists a commit that is under way.
func mayBeEarly(restore, backup *Event) bool {
	return restore.Start < backup.End && restore.Site != int(backup.ID.Home())+1
}

// mayBeLost says whether a request's entry can have been at only the site that then lost its log.
// Both sites record a change, but a restore's entry is copied afterwards.
func mayBeLost(e, loss *Event) bool {
	return e.Verb == verbRestore && e.Start < loss.End && loss.LostAt < e.End+trailLag && (e.Site == 0 || e.Site == loss.Site)
}

// judgeReceipt notes what is wrong with an erasure's receipt.
func (r *run) judgeReceipt(e *Event, receipt *client.Receipt) {
	if _, err := receipt.Verify(r.cluster.Config.Trust); err != nil {
		e.BadReceipt = err.Error()
	} else if receipt.Backup != e.ID {
		e.BadReceipt = fmt.Sprint("it is for ", receipt.Backup)
	}
}
