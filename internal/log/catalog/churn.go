package catalog

import (
	"cmp"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A backup is unusual if it replaces far more of its series' last one than is that series' habit (R30).
// Only replacing counts: ransomware takes the old contents away, and a patch or an import mostly adds.
// journal/ransomware.md has the figures behind these numbers. Shares are in thousandths.
const (
	wholeShare = 1000
	// firstHabit is what a series is taken to replace until it has shown its own habit.
	firstHabit = 200
	// A share is unusual if it is at least leastShare, and its odds are oddsFactor times those of the habit.
	leastShare = 100
	oddsFactor = 8
	// Ordinary change adds up while files are in no backup, but is never taken to explain more than this.
	mostDrift = 666
)

// Comparison is what a new backup has that the last one of its series lacks.
type Comparison struct {
	Last                   *Backup // nil if there is none, or if it could not be read
	NewBytes, ChangedFiles uint64
	// Fuller are the earlier backups that may hold what Last has left out. Unseen is what they and Last all lack.
	Fuller                   []*Backup
	UnseenBytes, UnseenFiles uint64
	// SinceFullest is what the earliest of those lacks.
	SinceFullestBytes, SinceFullestFiles uint64
	// LeftOutMuch says that Last lacks much of what both the new backup and the fullest of those have.
	LeftOutMuch bool
	// Former, if set, has files that those all lack. Returned is what is new in the ones that have come back.
	Former                       *Backup
	ReturnedBytes, ReturnedFiles uint64
	// Suspect, Gaps and Lacks are as in a Backup.
	Suspect     bool
	Gaps, Lacks policy.Omissions
	// Vague says that it may have further gaps.
	Vague bool
	// richer are those of the earlier backups that have over twice its chunks.
	richer []*Backup
}

// Weigh notes how many distinct chunks an earlier backup has, and the new one.
func (c *Comparison) Weigh(earlier *Backup, itsChunks, chunks int) {
	if itsChunks-chunks >= policy.LeastFiles && itsChunks > 2*chunks {
		c.richer = append(c.richer, earlier)
	}
}

// suspects reports whether b may be bad although no mark says so. A disk that was wiped into holes has lost
// its chunks, but has kept its size and has nothing new. So has one that was only trimmed, which is why that is no alarm.
func (c Comparison) suspects(b *Backup) bool {
	if c.Last == nil {
		return c.Suspect
	}
	if last := c.lastAsFull(b.Filters); c.Vague && (last.Files >= b.Files+policy.LeastFiles || last.LogicalBytes >= b.LogicalBytes+policy.LeastBytes) {
		return true
	}
	_, excused := c.widerChurn(b)
	_, doubted := c.narrowedChurn(b)
	return c.Suspect || excused || doubted || slices.ContainsFunc(c.richer, func(earlier *Backup) bool {
		return b.LogicalBytes >= earlier.LogicalBytes/2 && policy.Omissions(b.Filters).Within(earlier.Filters)
	})
}

// Mark puts the outcome in the record of b, the new backup.
func (c Comparison) Mark(b *Backup) {
	b.Churn, b.Suspect = c.Churn(b), c.suspects(b) && b.Tracked
	if b.Tracked && b.Churn != nil {
		b.ComparedWith, b.Gaps, b.Lacks = c.Last.firstOrder(), c.Gaps, c.Lacks
	}
}

// Churn returns what the record of b, the new backup, is to say.
func (c Comparison) Churn(b *Backup) *api.Churn {
	if c.Last == nil || c.Last.Independent || b.Independent {
		return nil
	}
	before := c.Last.Churn
	churn := c.churnSinceLast(b)
	wider, _ := c.widerChurn(b)
	if len(c.Fuller) > 0 {
		wider.BetweenBytes, wider.BetweenFiles = c.habitAlone(b, churn)
	}
	if wider != nil {
		wider.Wider = c.nearlyFullHabit(b)
	}
	if c.LeftOutMuch {
		wider.Since = c.fullest().Created
	}
	if b.Tracked {
		churn.Wider, churn.Returned, churn.Turn = wider, c.returnedChurn(b), c.turn(b)
		narrowed, _ := c.narrowedChurn(b)
		churn.Narrowed = ifLower(narrowed, cmp.Or(wider, churn))
	}
	churn.Unusual = churn.Unusual || wider.GetUnusual() || churn.ReplacedSince() != 0
	switch {
	case churn.Unusual:
		churn.Alarmed = b.Created
	case c.Last.Created-before.GetAlarmed() <= policy.AlarmWindow.Milliseconds():
		churn.Alarmed = before.GetAlarmed()
	}
	return churn
}

// habitAlone returns how much b's job would usually replace if no other ran in between. That is taken to be
// no more than the habit of the series, which learns nothing from an alarm.
func (c Comparison) habitAlone(b *Backup, series *api.Churn) (bytes, files uint32) {
	own := c.fullest()
	before := own.Churn.GetWider()
	bytes = replacedOf(own.LogicalBytes, b.LogicalBytes, c.SinceFullestBytes).habitAfter(before.GetBetweenBytes())
	files = replacedOf(own.Files, b.Files, c.SinceFullestFiles).habitAfter(before.GetBetweenFiles())
	return min(bytes, series.UsualBytes), min(files, series.UsualFiles)
}

// nearlyFullHabit returns the habit of a job that leaves out a little more than b, if one has run since b's own.
// Its next backup may follow b, whose habit is that of a rarer job.
func (c Comparison) nearlyFullHabit(b *Backup) *api.Churn {
	for _, other := range slices.Concat([]*Backup{c.Last}, c.Fuller) {
		if own := other.habit(); own != nil && !policy.Omissions(other.Filters).Within(b.Filters) && !b.hasMuchMoreThan(other) {
			return &api.Churn{
				UsualBytes: max(own.UsualBytes, own.BetweenBytes), UsualFiles: max(own.UsualFiles, own.BetweenFiles), Unusual: own.Unusual,
				Narrowed: other.Churn.Narrowed,
			}
		}
	}
	return nil
}

// churnSinceLast takes the files that only a fuller backup has for no replacement of those that b leaves out in turn.
func (c Comparison) churnSinceLast(b *Backup) *api.Churn {
	newBytes, changedFiles := c.NewBytes, c.ChangedFiles
	if omits := slices.Concat(b.Filters, c.Gaps); len(c.Fuller) > 0 && !omits.Within(c.Last.Omits()) {
		newBytes, changedFiles = c.UnseenBytes, c.UnseenFiles
	}
	rest := &Backup{
		LogicalBytes: b.LogicalBytes - min(c.NewBytes, b.LogicalBytes) + newBytes,
		Files:        b.Files - min(c.ChangedFiles, b.Files) + changedFiles,
	}
	churn, _ := churnSince(c.Last, rest, newBytes, changedFiles, 1)
	churn.NewBytes, churn.ChangedFiles = c.NewBytes, c.ChangedFiles
	return churn
}

// lastAsFull returns the latest of the earlier backups that has no filters but some, or else the last.
func (c Comparison) lastAsFull(filters policy.Omissions) *Backup {
	for _, b := range slices.Concat([]*Backup{c.Last}, c.Fuller) {
		if policy.Omissions(b.Filters).Within(filters) {
			return b
		}
	}
	return c.Last
}

func (c Comparison) turn(b *Backup) uint32 { return c.lastAsFull(b.Filters).Churn.GetTurn() + 1 }

// turnsSince returns how many backups' worth of change lie between an earlier one and b. Those between may have expired.
func (c Comparison) turnsSince(earlier, b *Backup) uint32 {
	return c.turn(b) - min(earlier.Churn.GetTurn(), c.turn(b)-1)
}

// habit returns the churn that says how much the backup's job usually replaces. It may be nil.
func (b *Backup) habit() *api.Churn { return cmp.Or(b.Churn.GetWider(), b.Churn) }

// widerChurn has a habit of its own, since a weekly job replaces more than the hourly one that runs in between.
func (c Comparison) widerChurn(b *Backup) (_ *api.Churn, excused bool) {
	switch own := c.Last.Churn.GetWider(); {
	case len(c.Fuller) > 0:
		return c.churnSinceFuller(b, c.fullest().habit())
	case !policy.Omissions(c.Last.Filters).Within(b.Filters):
		return &api.Churn{UsualBytes: firstHabit, UsualFiles: firstHabit}, false
	case own == nil || b.narrows(c.Last):
		return nil, false
	case own.Wider != nil && !policy.Omissions(b.Filters).Within(c.Last.Filters):
		return c.churnInARow(b, own.Wider)
	default:
		return c.churnInARow(b, own)
	}
}

// fullest returns the earliest of the backups that the new one is compared with.
func (c Comparison) fullest() *Backup {
	if len(c.Fuller) == 0 {
		return c.Last
	}
	return c.Fuller[len(c.Fuller)-1]
}

// churnInARow is for a job that has run twice in a row, while the other habit is still that of the one in between.
// It now also sees the changes which that one would have seen first.
func (c Comparison) churnInARow(b *Backup, own *api.Churn) (_ *api.Churn, excused bool) {
	wider := c.Last.Churn.GetWider()
	habit := &api.Churn{
		UsualBytes: max(own.UsualBytes, wider.GetBetweenBytes()), UsualFiles: max(own.UsualFiles, wider.GetBetweenFiles()), Unusual: own.Unusual,
	}
	last := &Backup{LogicalBytes: c.Last.LogicalBytes, Files: c.Last.Files, Churn: habit}
	return churnSince(last, b, c.NewBytes, c.ChangedFiles, 1)
}

// churnSinceFuller judges by a habit what all the earlier backups lack.
func (c Comparison) churnSinceFuller(b *Backup, habit *api.Churn) (_ *api.Churn, excused bool) {
	all := &Backup{LogicalBytes: c.Last.LogicalBytes, Files: c.Last.Files, Churn: habit}
	for _, earlier := range c.Fuller {
		all.LogicalBytes, all.Files = max(all.LogicalBytes, earlier.LogicalBytes), max(all.Files, earlier.Files)
	}
	return churnSince(all, b, c.UnseenBytes, c.UnseenFiles, c.turnsSince(c.fullest(), b))
}

// churnSince judges what is new in b by the size and the habit of an earlier backup, which is so many turns back.
// excused says that it would be unusual after one turn.
func churnSince(last, b *Backup, newBytes, changedFiles uint64, turns uint32) (_ *api.Churn, excused bool) {
	bytes := replacedOf(last.LogicalBytes, b.LogicalBytes, newBytes)
	files := replacedOf(last.Files, b.Files, changedFiles)
	before := last.Churn
	if before == nil {
		before = &api.Churn{UsualBytes: firstHabit, UsualFiles: firstHabit}
		if last.Files == 1 { // a compressed dump is all new every night
			before.UsualBytes = max(firstHabit, bytes.share)
		}
	}
	churn := &api.Churn{NewBytes: newBytes, ChangedFiles: changedFiles, UsualBytes: before.UsualBytes, UsualFiles: before.UsualFiles}
	unusualAfter := func(turns uint32) bool {
		return bytes.farAbove(before.UsualBytes, policy.LeastBytes, turns) || files.farAbove(before.UsualFiles, policy.LeastFiles, turns)
	}
	churn.Unusual = unusualAfter(turns)
	if !unusualAfter(1) || before.Unusual { // one odd night is no habit, and two in a row are
		churn.UsualBytes, churn.UsualFiles = bytes.habitAfter(before.UsualBytes), files.habitAfter(before.UsualFiles)
	}
	return churn, !churn.Unusual && unusualAfter(1)
}

// replaced is how many of a backup's bytes, or files, have given way to new ones.
type replaced struct {
	count uint64
	share uint32
}

func replacedOf(before, now, fresh uint64) replaced {
	kept := now - min(fresh, now)
	count := min(fresh, before-min(kept, before))
	return replaced{count, uint32(wholeShare * float64(count) / float64(max(before, 1)))}
}

func (r replaced) farAbove(habit uint32, leastCount uint64, turns uint32) bool {
	drift := min(uint64(habit+1)*uint64(turns), mostDrift)                                      // a habit is rounded down
	odds := func(share uint32) float64 { return float64(share) / float64(wholeShare+10-share) } // finite for a whole one
	return r.count >= leastCount && r.share >= leastShare && uint64(r.share) > drift && odds(r.share) >= oddsFactor*odds(habit)
}

// habitAfter returns the highest share so far, less an eighth for each backup since.
func (r replaced) habitAfter(habit uint32) uint32 { return max(r.share, habit*7/8) }
