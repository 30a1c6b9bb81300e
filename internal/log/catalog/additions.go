package catalog

import (
	"time"

	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Files can be replaced in two steps: one backup finds encrypted copies beside the originals, and a later one finds the
// originals gone. So a backup that has lost much is also held against its line as that was before a recent addition (R30).
// A spool that fills and empties has replaced nothing by that measure. A folder of rotated dumps has, so this is only a doubt.

const (
	// additionWindow is how long an addition counts. One in the line's last backup always does.
	additionWindow = 3 * 24 * time.Hour
	// additionsWalked bounds the records that are read to find one.
	additionsWalked = 128
	// habitLasts is how long a line is expected to rotate as much again. It allows for a monthly habit.
	habitLasts = 65 * 24 * time.Hour
)

// Addition is a line's recent growth.
type Addition struct {
	// Before is the backup that came before it. New is what the new backup has beyond that one.
	// If Before has gone or cannot be read, it is nil, and all that the last backup has added is taken to have stayed.
	Before *Backup
	New    Amount
	// Learns says that records may note the line's habit, which needs level 5.
	Learns bool
}

// FindAddition returns the addition that may have taken the place of what a new backup of some size has lost, or nil.
// The caller counts its New.
func (c Comparison) FindAddition(r rsm.Reader, scope Scope, size Amount) *Addition {
	lost := c.Last.size().minus(size)
	if !lost.isMuchOf(c.Last) {
		return nil
	}
	var found *Addition
	var best uint32
	b := c.Last
	for range additionsWalked {
		earlier := LastBefore(r, scope, b)
		if b == c.Last && (earlier == nil || earlier.firstOrder() != b.ComparedWith) && b.added().CanAlarm() {
			return new(Addition)
		}
		if earlier == nil || b != c.Last && c.Last.Created-b.Created > additionWindow.Milliseconds() {
			break
		}
		b = earlier
		matched := c.Last.size().minus(b.size()).atMost(lost)
		share := changeOf(matched, lost).greatest()
		if matched.isMuchOf(b) && share > best {
			found, best = &Addition{Before: b}, share
		}
		if best >= likeShare {
			break
		}
	}
	return found
}

// likeShare is how much of a loss an addition must match for the search to end.
const likeShare = 900

func (s shares) greatest() uint32 { return max(s.bytes, s.files) }

// added returns what the backup had that the one before it lacked.
func (b *Backup) added() Amount { return Amount{b.Churn.GetNewBytes(), b.Churn.GetChangedFiles()} }

// judgeAddition also learns the line's habit, so that only its first rotation is doubtful. That habit raises no limit for alarms.
func (c Comparison) judgeAddition(v *verdict, b *Backup) {
	if habit := c.Last.Churn.GetRotated(); b.Created-habit.GetSince() <= habitLasts.Milliseconds() {
		v.churn.Rotated = habit
	}
	if c.Addition == nil {
		return
	}
	before, size, fresh := c.Last, c.Last.size().minus(c.Last.added()), c.Last.added()
	if c.Addition.Before != nil {
		before, size, fresh = c.Addition.Before, c.Addition.Before.size(), c.Addition.New
	}
	seen := changeBetween(size, b.size(), fresh)
	isHabit := v.churn.Rotated != nil && !seen.exceeds(usualIn(v.churn.Rotated), 1)
	v.weigh(before, false, !isHabit && seen.exceeds(before.usualBefore(seen), c.turnsSince(before)))
	if c.Addition.Learns && seen.greatest() >= leastShare {
		v.churn.Rotated = &api.Churn{UsualBytes: seen.bytes, UsualFiles: seen.files, Since: b.Created}
	}
}
