package catalog

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Comparison is the facts on which a backup is judged (R30). The verdict reads nothing else.
type Comparison struct {
	// Series is the one that the new backup was taken to have.
	Series uint32
	// Place has no cut yet. It is nil below level 4.
	Place *api.LinePlace
	// Expected is the backup that the log takes for the predecessor, if that is not Last. Below level 4 it is the series' last.
	Expected *Backup

	// Last is the line's last backup, or its donor. It is nil if there is none, or if it could not be read. New is what it lacks.
	Last *Backup
	New  Amount
	// Recount is set for a tree whose new chunks have no refs yet. Once they have it returns New, which may be less: Last may have some.
	Recount func() Amount
	// Donors are set at a line's first backup. The first of them is Last.
	Donors []Donor
	// Covered are the other backups that it should hold all of: fuller ones and, at a line's first backup, the last ones of the
	// lines that save nothing which it does not.
	Covered []*Backup
	// Fuller are the earlier backups that may hold what Last could not read. Unseen is what they and Last all lack.
	Fuller []*Backup
	Unseen Amount
	// Former, if set, has files that those all lack. Returned is what is new in the ones that have come back.
	Former   *Backup
	Returned Amount
	// Addition is set if the new backup has lost much soon after its line has grown.
	Addition *Addition

	// Suspect says that the comparison has found a reason for doubt, or has had to skip a check.
	Suspect bool
	// Gaps and Lacks are as in a Backup.
	Gaps, Lacks policy.Omissions
	// Vague says that it may have further gaps.
	Vague bool
	// richer are those of the earlier backups that have over twice its chunks.
	richer []*Backup
}

// Weigh notes how many distinct chunks an earlier backup has, and the new one, which should hold all that that one does.
func (c *Comparison) Weigh(earlier *Backup, itsChunks, chunks int) {
	if itsChunks-chunks >= policy.LeastFiles && itsChunks > 2*chunks {
		c.richer = append(c.richer, earlier)
	}
}

// verdict is the outcome of a Comparison.
type verdict struct {
	// churn is nil if nothing was compared.
	churn *api.Churn
	// doubtful means that the backup may be bad, whether or not it is unusual.
	doubtful bool
	// cut is the date of the last backup that an alarm or a doubt leaves above suspicion.
	cut int64
}

// weigh notes what a comparison with an earlier backup has found.
func (v *verdict) weigh(earlier *Backup, unusual, doubtful bool) {
	if unusual || doubtful {
		v.churn.Unusual, v.doubtful, v.cut = v.churn.Unusual || unusual, v.doubtful || doubtful, min(v.cut, earlier.Created)
	}
}

// verdict judges b, the new backup, of which it needs the date, the size and what it leaves out.
func (c Comparison) verdict(b *Backup) verdict {
	if c.Last == nil || b.Independent {
		return verdict{doubtful: c.Suspect}
	}
	v := verdict{churn: &api.Churn{NewBytes: c.New.Bytes, ChangedFiles: c.New.Files}, doubtful: c.Suspect, cut: c.Last.Created}
	if c.Last.isHistoryTo(b) { // the line starts afresh
		usual := (&Backup{Files: b.Files}).usualBefore(c.changeSinceLast(b))
		v.churn.UsualBytes, v.churn.UsualFiles = usual.bytes, usual.files
		return v
	}
	if len(c.Donors) > 0 {
		c.judgeByDonors(&v, b)
	} else {
		c.judgeByLast(&v, b)
		c.judgeByFuller(&v, b)
	}
	c.judgeAddition(&v, b)
	if b.Tracked {
		v.churn.Turn = c.turn()
		c.judgeReturned(&v, b)
	}
	c.judgeLosses(&v, b)
	// The last backup is no place to go back to if it lacks much that the new one has again.
	if fullest := c.fullest(); fullest.size().atMost(b.size()).minus(c.Last.size()).CanAlarm() {
		v.weigh(fullest, v.churn.Unusual, v.doubtful)
	}
	switch alarmed := c.Last.Churn.GetAlarmed(); {
	case v.churn.Unusual:
		v.churn.Alarmed = b.Created
	case c.Last.Created-alarmed <= policy.AlarmWindow.Milliseconds():
		v.churn.Alarmed = alarmed
	}
	return v
}

// judgeByLast also works out the line's usual change: the highest share so far, which fades.
// One unusual backup does not raise it, but two in a row do.
func (c Comparison) judgeByLast(v *verdict, b *Backup) {
	last, elapsed := c.Last, b.Created-c.Last.Created
	seen := c.changeSinceLast(b)
	before, held := last.usualBefore(seen).stretched(elapsed, last.Churn.GetDonorInterval()), last.heldAt(b.Created)
	if len(c.Fuller) > 0 { // the files that were out of reach have a usual change too
		before = before.atLeast(usualIn(c.fullest().Churn))
	}
	unusual, after := seen.exceeds(before.heldTo(held), 1), seen.atLeast(before.faded(elapsed))
	switch {
	case unusual && last.Churn.GetUnusual():
		held = nil
	case unusual:
		after = before
	case held == nil || after.heldTo(held) == after:
		held = newHeld(before, after, b.Created)
	}
	v.churn.Unusual, v.churn.UsualBytes, v.churn.UsualFiles = unusual, after.bytes, after.files
	if c.Place != nil {
		v.churn.Held = held
	}
}

// changeSinceLast takes the files that only a fuller backup has for no replacement of those that b could not read in turn.
func (c Comparison) changeSinceLast(b *Backup) change {
	fresh := c.New
	if omits := slices.Concat(b.Filters, c.Gaps); len(c.Fuller) > 0 && !omits.Within(c.Last.Omits()) {
		fresh = c.Unseen
	}
	return changeBetween(c.Last.size(), b.size().minus(c.New).plus(fresh), fresh)
}

// judgeByFuller covers the files that the last backup could not read. Their ordinary change has added up meanwhile.
// What only that explains is a doubt.
func (c Comparison) judgeByFuller(v *verdict, b *Backup) {
	if len(c.Fuller) == 0 || v.churn.Unusual {
		return
	}
	fullest, seen := c.fullest(), changeBetween(c.earlierSize(), b.size(), c.Unseen)
	usual := fullest.usualBefore(seen)
	unusual := seen.exceeds(usual, c.turnsSince(fullest))
	v.weigh(fullest, unusual, !unusual && seen.exceeds(usual, 1))
}

// judgeLosses doubts a backup that has lost much although it has not shrunk. A disk that was wiped into holes has lost its
// chunks, but has kept its size and has nothing new. So has one that was only trimmed, which is why that is no alarm.
func (c Comparison) judgeLosses(v *verdict, b *Backup) {
	v.weigh(c.Last, false, c.Vague && c.Last.size().minus(b.size()).CanAlarm())
	for _, earlier := range c.richer {
		v.weigh(earlier, false, b.LogicalBytes >= earlier.LogicalBytes/2)
	}
}

// fullest returns the earliest of the backups that the new one is compared with.
func (c Comparison) fullest() *Backup {
	if len(c.Fuller) == 0 {
		return c.Last
	}
	return c.Fuller[len(c.Fuller)-1]
}

func (c Comparison) earlierSize() Amount {
	size := c.Last.size()
	for _, earlier := range c.Fuller {
		size = size.atLeast(earlier.size())
	}
	return size
}

func (c Comparison) turn() uint32 { return c.Last.Churn.GetTurn() + 1 }

// turnsSince returns how many backups' worth of change lie between an earlier one and the new one. Those between may have expired.
func (c Comparison) turnsSince(earlier *Backup) uint32 {
	return c.turn() - min(earlier.Churn.GetTurn(), c.turn()-1)
}

// Mark puts the verdict in the record of b, the new backup.
func (c Comparison) Mark(b *Backup) {
	v := c.verdict(b)
	if b.Churn = v.churn; !b.Tracked {
		return
	}
	b.Suspect = v.doubtful
	if c.Place != nil {
		b.Place, b.Doubtful = c.Place.CloneVT(), v.doubtful
		b.Place.Began, b.Place.ComparedWith = cmp.Or(c.Place.Began, b.Created), v.cut
	}
	if v.churn == nil {
		return
	}
	b.Gaps, b.Lacks = c.Gaps, c.Lacks
	switch {
	case c.Expected != nil:
		b.ComparedWith = c.Expected.firstOrder()
	case len(c.Donors) == 0:
		b.ComparedWith = c.Last.firstOrder()
	}
}

// isDoubtful reports whether listings tell of a doubt. A record below level 4 does not tell one from a withdrawn alarm.
func (b *Backup) isDoubtful() bool {
	return (b.Doubtful || b.Suspect && b.Place == nil) && !b.Churn.GetUnusual()
}
