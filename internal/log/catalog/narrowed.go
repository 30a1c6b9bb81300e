package catalog

import (
	"cmp"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup that leaves out much of its predecessor may be a quick job's, or the first of a full job with a new exclude.
// The log cannot tell which. The alarm goes by the quick job's habit, which may be far higher. So the full job's is
// carried on beside it, and a backup that is far above only that one is suspect: policies spare what came before it.

// narrows reports whether b has further filters than an earlier backup, and is much smaller.
func (b *Backup) narrows(earlier *Backup) bool {
	return !policy.Omissions(b.Filters).Within(earlier.Filters) && earlier.hasMuchMoreThan(b)
}

// narrowedChurn judges b by the habit that its job would have if it were the full one. It is nil if that is not in doubt.
func (c Comparison) narrowedChurn(b *Backup) (churn *api.Churn, doubted bool) {
	earlier := c.fullest()
	own := earlier.Churn.GetNarrowed()
	if own == nil && len(c.Fuller) == 0 && b.narrows(earlier) {
		own = earlier.Churn.GetWider()
	}
	if own == nil && len(c.Fuller) > 0 && !b.narrows(earlier) && !policy.Omissions(b.Filters).Within(earlier.Filters) {
		// A rarer job has run in place of b's, and has noted its habit.
		noted := earlier.Churn.GetWider().GetWider()
		own = cmp.Or(noted.GetNarrowed(), noted)
	}
	switch {
	case own == nil:
		return nil, false
	case len(c.Fuller) == 0:
		churn, doubted = c.churnInARow(b, own)
	default:
		churn, doubted = c.churnSinceFuller(b, own)
	}
	if b.narrows(earlier) {
		churn.UsualBytes = shareOfPart(churn.UsualBytes, earlier.LogicalBytes, b.LogicalBytes)
		churn.UsualFiles = shareOfPart(churn.UsualFiles, earlier.Files, b.Files)
	}
	return churn, doubted || churn.Unusual
}

// shareOfPart takes all of a habit's changes to lie in one part. For a true quick job that gives about its own habit.
func shareOfPart(habit uint32, whole, part uint64) uint32 {
	count := float64(habit+1) * float64(max(whole, part)) // a habit is rounded down
	return uint32(min(count/float64(max(part, 1)), wholeShare))
}

// ifLower returns what to carry on of a habit that is in doubt. That is nothing once the alarm's own is as low.
func ifLower(doubted, habit *api.Churn) *api.Churn {
	if doubted == nil || doubted.UsualBytes >= habit.UsualBytes && doubted.UsualFiles >= habit.UsualFiles {
		return nil
	}
	return &api.Churn{
		UsualBytes: min(doubted.UsualBytes, habit.UsualBytes), UsualFiles: min(doubted.UsualFiles, habit.UsualFiles), Unusual: doubted.Unusual,
	}
}
