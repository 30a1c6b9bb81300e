package history

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

const (
	// copyWait is how long a restore or a refusal waits for the twin to copy its entry.
	copyWait = 1500 * time.Millisecond
	// trailLag is how long before a cell loses its log an entry that did not wait may be missing from the twin's copy of
	// its trail. The manual says about a second.
	trailLag = 5 * time.Second
)

const trailComplete = "the audit trail has every change and restore"

// entry is a kind of entry in the audit trail.
type entry struct {
	id client.BackupID
	// subject is the source, case, policy or credential of an entry that is about no backup.
	subject string
	action  string
	refused bool
}

var subjects = regexp.MustCompile(`history-[0-9a-f]{8}-[\w-]+`)

// entryFor returns the entry that a request must have left, if any.
func entryFor(e *Event) (_ entry, owed bool) {
	if e.ID != (client.BackupID{}) {
		return entry{id: e.ID, action: e.Verb, refused: e.Answer == locked}, e.Answer == done || e.Answer == locked
	}
	actions := map[string][2]string{
		verbHoldSource: {"hold"}, verbReleaseSource: {"release"}, verbOpenCase: {"case open"}, verbCloseCase: {"case close"}, verbRevoke: {"credential-revoke"},
		verbSetQuota: {"quota", "quota"}, verbSetHold: {"hold", "release"}, verbSetPolicy: {"policy", "policy"}, verbSetCredential: {"credential-issue", "credential-revoke"},
	}[e.Verb]
	kind := entry{subject: cmp.Or(e.Source, e.What), action: actions[0]}
	if e.Off {
		kind.action = actions[1]
	}
	return kind, e.Answer == done && kind.action != "" && !e.Again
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
		kind := entry{action: event.Action, refused: event.Refused != ""}
		if event.Backup != nil {
			kind.id = *event.Backup
		} else {
			kind.subject = subjects.FindString(event.Source + " " + event.Detail)
		}
		trail[kind]++
	}
	if missing := unaudited(events, trail); len(missing) > 0 {
		return vault.Errorf(vault.Damaged, "%d requests are not in the trail, such as %v", len(missing), missing[:min(3, len(missing))])
	}
	return nil
}

// unaudited returns the requests that were done or forbidden and have no entry, and the restores that found a saved
// backup gone which the trail shows neither erased nor expired. It uses the trail up.
func unaudited(events []*Event, trail map[entry]int) (missing []*Event) {
	lost := losses(events)
	saved, ended := map[client.BackupID]*Event{}, map[client.BackupID]bool{}
	for kind := range trail {
		ended[kind.id] = ended[kind.id] || !kind.refused && (kind.action == verbErase || kind.action == verbRedact || kind.action == "expire")
	}
	for _, e := range events {
		kind, owed := entryFor(e)
		switch {
		case e.Verb == verbBackup:
			if e.Answer == done {
				saved[e.ID] = e
			}
		case e.Verb == verbRestore && e.Answer == notFound && saved[e.ID] != nil && !ended[e.ID] && !mayBeEarly(e, saved[e.ID]):
			missing = append(missing, e)
		case !owed:
		case slices.ContainsFunc(lossesOf(lost, e.ID), func(f *Event) bool { return mayBeLost(e, f) }):
		case e.Verb == verbErase && e.Answer == done && trail[kind] > 0: // several requests may share one erasure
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
// Both sites record a change, but the entry of a restore or a refusal is copied only if the twin is in touch and prompt.
func mayBeLost(e, loss *Event) bool {
	lag := time.Duration(0)
	if loss.Amid || e.End-e.Start >= copyWait {
		lag = trailLag
	}
	recorded := e.Verb == verbRestore && (e.Site == 0 || e.Site == loss.Site) || e.Answer == locked && int(e.ID.Home())+1 == loss.Site
	return recorded && e.Start < loss.End && loss.LostAt < e.End+lag
}

// judgeReceipt notes what is wrong with an erasure's receipt.
func (r *run) judgeReceipt(e *Event, receipt *client.Receipt) {
	if _, err := receipt.Verify(r.cluster.Config.Trust); err != nil {
		e.BadReceipt = err.Error()
	} else if receipt.Backup != e.ID {
		e.BadReceipt = fmt.Sprint("it is for ", receipt.Backup)
	}
}
