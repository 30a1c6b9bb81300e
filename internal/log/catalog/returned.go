package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Files that one backup finds deleted and a later one finds added are replaced in neither. So a backup that adds much
// is also held against the last one before its series lost much, which is here called the former one (R30).

// A search goes back so many backups, and finds so many losses.
const mostSinceLoss, mostLosses = 256, 4

// returnedHabitLife is how long that habit outlasts the last return. A folder that fills each month keeps its own.
const returnedHabitLife = 2 * policy.AlarmWindow

// isMuchOf reports whether so many bytes or files of a backup could raise an alarm.
func isMuchOf(b *Backup, bytes, files uint64) bool {
	return bytes >= max(policy.LeastBytes, b.LogicalBytes/(wholeShare/leastShare)) || files >= max(policy.LeastFiles, b.Files/(wholeShare/leastShare))
}

func (b *Backup) hasMuchMoreThan(later *Backup) bool {
	return isMuchOf(b, b.LogicalBytes-min(b.LogicalBytes, later.LogicalBytes), b.Files-min(b.Files, later.Files))
}

// BeforeLosses returns those that may be the former backup, the latest first, for one with some filters and so much that is new.
func (c Comparison) BeforeLosses(r rsm.Reader, filters policy.Omissions, bytes, files uint64) (formers []*Backup) {
	after, isFalling := c.lastAsFull(filters), false
	if !after.Tracked || !isMuchOf(after, bytes, files) {
		return nil
	}
	for b, passed := after, 0; passed < mostSinceLoss && Since(r, Now(r), b.Made) <= policy.AlarmWindow; passed++ {
		switch b = LastBefore(r, b.Source, b.Series, b); {
		case b == nil, len(formers) == mostLosses && !isFalling:
			return formers
		case b.Damaged || !policy.Omissions(b.Filters).Within(filters):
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
func (c Comparison) MuchHasReturned() bool {
	return isMuchOf(c.Former, c.ReturnedBytes, c.ReturnedFiles)
}

// returnedChurn has a habit of its own, for a folder that often empties and gets files of the same names again.
func (c Comparison) returnedChurn(b *Backup) *api.Churn {
	var own *api.Churn
	if last := c.Last.Churn.GetReturned(); last != nil && b.Created-last.LastReturn <= returnedHabitLife.Milliseconds() {
		own = &api.Churn{UsualBytes: last.UsualBytes, UsualFiles: last.UsualFiles, Unusual: last.Unusual, LastReturn: last.LastReturn}
	}
	if c.Former == nil || c.ReturnedFiles == 0 {
		return own
	}
	former := &Backup{LogicalBytes: c.Former.LogicalBytes, Files: c.Former.Files, Churn: c.Former.habit()}
	if own != nil {
		own.UsualBytes, own.UsualFiles = max(own.UsualBytes, former.Churn.GetUsualBytes()), max(own.UsualFiles, former.Churn.GetUsualFiles())
		former.Churn = own
	}
	churn, _ := churnSince(former, b, c.ReturnedBytes, c.ReturnedFiles, c.turnsSince(c.Former, b))
	churn.Since, churn.LastReturn = c.Former.Created, b.Created
	return churn
}
