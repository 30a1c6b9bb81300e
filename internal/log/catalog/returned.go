package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Files that one backup finds deleted and a later one finds added are replaced in neither. So a backup that adds much
// is also held against the last one before its line lost much, which is here called the former one (R30).

// A search goes back so many backups, and finds so many losses.
const mostSinceLoss, mostLosses = 256, 4

// returnedLife is how long the usual change of such files outlasts their last return. A folder that fills each month keeps its own.
const returnedLife = 2 * policy.AlarmWindow

func (b *Backup) hasMuchMoreThan(later *Backup) bool { return b.size().minus(later.size()).isMuchOf(b) }

// BeforeLosses returns those that may be the former backup, the latest first, for one with so much that is new.
func (c Comparison) BeforeLosses(r rsm.Reader, fresh Amount) (formers []*Backup) {
	after, isFalling := c.Last, false
	if !after.Tracked || !fresh.isMuchOf(after) {
		return nil
	}
	for b, passed := after, 0; passed < mostSinceLoss && b.isRecent(r); passed++ {
		switch b = b.forerunner(r); {
		case b == nil, len(formers) == mostLosses && !isFalling:
			return formers
		case b.Damaged:
		case slices.ContainsFunc(c.Fuller, func(fuller *Backup) bool { return fuller.ID() == b.ID() }):
			after = b
		case b.hasMuchMoreThan(after) && isFalling:
			formers[len(formers)-1], after = b, b
		case b.hasMuchMoreThan(after):
			formers, after, isFalling = append(formers, b), b, true
		case isFalling:
			after, isFalling = b, false
		}
	}
	return formers
}

// MuchHasReturned reports whether that could raise an alarm.
func (c Comparison) MuchHasReturned() bool { return c.Returned.isMuchOf(c.Former) }

// judgeReturned keeps a usual change of its own, for a folder that often empties and gets files of the same names again.
func (c Comparison) judgeReturned(v *verdict, b *Backup) {
	own := c.Last.Churn.GetReturned()
	if own != nil && b.Created-own.LastReturn <= returnedLife.Milliseconds() {
		v.churn.Returned = &api.Churn{UsualBytes: own.UsualBytes, UsualFiles: own.UsualFiles, Unusual: own.Unusual, LastReturn: own.LastReturn}
	}
	if own = v.churn.Returned; c.Former == nil || c.Returned.Files == 0 {
		return
	}
	seen := changeBetween(c.Former.size(), b.size(), c.Returned)
	usual := c.Former.usualBefore(seen).atLeast(usualIn(own))
	unusual, isOdd := seen.exceeds(usual, c.turnsSince(c.Former)), seen.exceeds(usual, 1)
	if !isOdd || own.GetUnusual() {
		usual = seen.atLeast(usual.faded(0))
	}
	v.churn.Returned = &api.Churn{
		NewBytes: c.Returned.Bytes, ChangedFiles: c.Returned.Files, UsualBytes: usual.bytes, UsualFiles: usual.files,
		Unusual: unusual, Since: c.Former.Created, LastReturn: b.Created,
	}
	v.weigh(c.Former, unusual, false)
}
