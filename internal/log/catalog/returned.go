package catalog

import (
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Files that one backup finds deleted and a later one finds added are replaced in neither. So a backup that adds much
// is also held against the last one before its series lost much, which is here called the former one (R30).

// mostSinceLoss is how many backups back such a loss is looked for.
const mostSinceLoss = 256

// isMuchOf reports whether so many bytes or files of a backup could raise an alarm.
func isMuchOf(b *Backup, bytes, files uint64) bool {
	return bytes >= max(policy.LeastBytes, b.LogicalBytes/(wholeShare/leastShare)) || files >= max(policy.LeastFiles, b.Files/(wholeShare/leastShare))
}

func (b *Backup) hasMuchMoreThan(later *Backup) bool {
	return b.Files > later.Files && isMuchOf(b, b.LogicalBytes-min(b.LogicalBytes, later.LogicalBytes), b.Files-later.Files)
}

// BeforeLoss returns the former backup for one with some filters and so much that is new, or nil.
func (c Comparison) BeforeLoss(r rsm.Reader, filters policy.Omissions, bytes, files uint64) (former *Backup) {
	after := c.lastAsFull(filters)
	if !after.Tracked || !isMuchOf(after, bytes, files) {
		return nil
	}
	for b, passed := after, 0; passed < mostSinceLoss && Since(r, Now(r), b.Made) <= policy.AlarmWindow; passed++ {
		switch b = LastBefore(r, b.Source, b.Series, b); {
		case b == nil:
			return former
		case b.Damaged || !policy.Omissions(b.Filters).Within(filters):
		case slices.ContainsFunc(c.Fuller, func(fuller *Backup) bool { return fuller.ID() == b.ID() }):
			after = b
		case b.hasMuchMoreThan(after):
			former, after = b, b
		case former != nil:
			return former
		}
	}
	return former
}

// returnedChurn has a habit of its own, for a folder that often empties and gets files of the same names again.
func (c Comparison) returnedChurn(b *Backup) *api.Churn {
	own := c.Last.Churn.GetReturned()
	if own != nil {
		own = &api.Churn{UsualBytes: own.UsualBytes, UsualFiles: own.UsualFiles, Unusual: own.Unusual}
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
	churn.Since = c.Former.Created
	return churn
}
