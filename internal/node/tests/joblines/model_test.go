package joblines_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// These are the manual's figures. They are written again here so that a change to the product's cannot move the test.
const (
	// A record says what it leaves out from filtersLevel on, and jobs are compared apart from lineLevel on.
	filtersLevel vault.Level = 3
	lineLevel    vault.Level = 4

	day           = 24 * time.Hour
	alarmWindow   = 30 * day
	leastFiles    = 25
	leastShare    = 0.1
	oddsFactor    = 8
	firstBaseline = 0.2
	fading        = 7.0 / 8
	// rounding allows for shares that the nodes keep in thousandths.
	rounding = 0.005
)

// current is the level from which verdicts are checked. Release 0.7.0 is held to the same rules at its own.
var current = min(lineLevel, vault.KnownLevel)

// backup is what the model knows of one.
type backup struct {
	step
	number int
	level  vault.Level
	hour   int
	files  contents
	parked bool
	// gone says that it has expired or been erased.
	gone, erased bool
	// made is the source's own backup, and control the one of its control source, if that made it too.
	made, control *client.BackupResult
	// listed is the last listing of it.
	listed *client.Listing

	// earlier has the source's backups that were left when it was made.
	earlier []*backup
	// last is the last backup of its line before it, which may have gone by then. It is nil for the line's first.
	last *backup
	// base is the one that the manual compares it with first. It is nil if there is none, or if the manual does not say.
	base *backup
	// These are counted against the base as that then was, since it may be redacted later.
	fresh, replaced, baseFiles int
	// cut is the base, unless it is compared with further ones too. lastGood is the newest of all those of which it replaces much.
	cut, lastGood *backup
	// mostReplaced is counted against each earlier backup that it may be compared with.
	mostReplaced int
	// beforeEdit is its job's last backup, if that was of another line. replacedSinceEdit is counted against it.
	beforeEdit        *backup
	replacedSinceEdit int
	// baseline is the most that its line may be taken to replace as a rule, after it. It is set once it has been judged.
	baseline float64
}

func (b *backup) String() string {
	return fmt.Sprintf("backup %d (%s of %v without %v, hour %d, level %d)", b.number, b.Job, b.Paths, b.Without, b.hour, b.level)
}

func (b *backup) isDump() bool { return b.Do == "dump" }

func (b *backup) samePaths(other *backup) bool { return slices.Equal(b.Paths, other.Paths) }

func (b *backup) sameSeries(other *backup) bool {
	return b.samePaths(other) && (!b.isDump() || b.Job == other.Job)
}

// sameLine takes the records that do not say what they leave out for one line of their own in each series.
func (b *backup) sameLine(other *backup) bool {
	if b.level < filtersLevel || other.level < filtersLevel {
		return b.sameSeries(other) && max(b.level, other.level) < filtersLevel
	}
	return b.sameSeries(other) && slices.Equal(b.Without, other.Without)
}

func (b *backup) overlaps(other *backup) bool {
	if b.isDump() || other.isDump() {
		return b.sameSeries(other)
	}
	return slices.ContainsFunc(b.Paths, func(ours string) bool {
		return slices.ContainsFunc(other.Paths, func(theirs string) bool { return within(ours, theirs) || within(theirs, ours) })
	})
}

// standsInFor reports whether b is of another's series and leaves out no more.
func (b *backup) standsInFor(other *backup) bool {
	leavesOutMore := slices.ContainsFunc(b.Without, func(pattern string) bool { return !slices.Contains(other.Without, pattern) })
	return b.sameSeries(other) && !leavesOutMore
}

func (b *backup) replacedMuch() bool { return b.mostReplaced >= leastFiles }

func (b *backup) isMarked() bool { return b.listed.Unusual || isDoubtful(b.listed) }

func where(all []*backup, keep func(*backup) bool) []*backup {
	return slices.DeleteFunc(slices.Clone(all), func(b *backup) bool { return !keep(b) })
}

func newest(all []*backup) *backup {
	if len(all) == 0 {
		return nil
	}
	return all[len(all)-1]
}

// lastOfEachLine keeps their order.
func lastOfEachLine(all []*backup) []*backup {
	return where(all, func(b *backup) bool { return newest(where(all, b.sameLine)) == b })
}

// heads is lastOfEachLine. But a record that does not say what it leaves out is of no line, and counts only as its series' last.
func heads(all []*backup) []*backup {
	return where(lastOfEachLine(all), func(b *backup) bool { return b.level >= filtersLevel || newest(where(all, b.sameSeries)) == b })
}

// donors are what a line's first backup is compared with. No history is long enough for a line to be too old for that.
func (b *backup) donors() []*backup { return where(heads(where(b.earlier, b.overlaps)), b.sharesFiles) }

// donor is the one that lends its baseline: the newest of the same name, or of about the same size, or a larger one, or else the largest.
// The nodes go by chunks and not by files, so it is nil if a few more or less would change the choice.
func (b *backup) donor() *backup {
	const slack = 4
	lines := b.donors()
	if own := newest(where(lines, func(other *backup) bool { return other.Job == b.Job })); own != nil && !b.Unnamed {
		return own
	}
	choose := func(size int) (best *backup) {
		distance := func(other *backup) int {
			switch its := len(other.files); {
			case 10*its < 9*size:
				return 1 + size - its
			case 9*its > 10*size:
				return 1
			}
			return 0
		}
		for _, other := range lines {
			if best == nil || distance(other) <= distance(best) {
				best = other
			}
		}
		return best
	}
	donor := choose(len(b.files))
	if donor != choose(len(b.files)-slack) || donor != choose(len(b.files)+slack) {
		return nil
	}
	isLargest := donor != nil && len(donor.files) < len(b.files)
	if isLargest && len(where(lines, func(other *backup) bool { return len(other.files) > len(donor.files)-slack })) > 1 {
		return nil
	}
	return donor
}

// sharesFiles reports whether another backup has saved anything under b's paths.
func (b *backup) sharesFiles(other *backup) bool {
	for _, f := range other.files {
		if slices.ContainsFunc(b.Paths, func(named string) bool { return within(f.path, named) }) {
			return true
		}
	}
	return false
}

// follow places a new backup after all that its source has made.
func (b *backup) follow(all []*backup) {
	b.number, b.earlier = len(all), where(all, func(other *backup) bool { return !other.gone })
	b.last = newest(where(all, b.sameLine))
	rivals := where(b.earlier, b.overlaps)
	switch {
	case b.level < current:
		b.base = newest(where(b.earlier, b.sameSeries))
	case b.last == nil:
		b.base = b.donor()
	case !b.last.gone:
		b.base, rivals = b.last, []*backup{b.last}
	}
	own := newest(where(all, func(other *backup) bool { return other.Job == b.Job }))
	if own != nil && !own.gone && b.last == nil {
		b.beforeEdit, b.replacedSinceEdit = own, b.files.replacedSince(own.files)
	}
	for _, rival := range rivals {
		replaced := b.files.replacedSince(rival.files)
		if b.mostReplaced = max(b.mostReplaced, replaced); replaced >= leastFiles {
			b.lastGood = rival
		}
	}
	if b.last != nil || b.level < current || len(b.donors()) == 1 {
		b.cut = b.base
	}
	if b.base != nil {
		b.fresh, b.replaced, b.baseFiles = b.files.newSince(b.base.files), b.files.replacedSince(b.base.files), len(b.base.files)
	}
}

func share(part, whole int) float64 { return min(float64(part)/float64(max(whole, 1)), 1) }

// inherited is the baseline that a line's first backup has from its donor. A smaller job may have all the files that change,
// and a larger one's further files start like a new source's.
func (b *backup) inherited() (most float64) {
	donors := []*backup{b.base}
	if b.base == nil || b.level < current || b.cut == nil && b.isMarked() {
		most, donors = firstBaseline, lastOfEachLine(where(b.earlier, b.overlaps))
	}
	for _, donor := range donors {
		changing := (donor.baseline+rounding)*float64(len(donor.files)) + firstBaseline*float64(max(len(b.files)-len(donor.files), 0))
		most = max(most, min(changing/float64(max(len(b.files), 1)), 1))
	}
	return most
}

// borrowed returns the baseline that b's line has before it. A line's second backup may come after a longer pause than
// its donor's did, and may then go by a new source's.
func (b *backup) borrowed() float64 {
	if b.last.last != nil {
		return b.last.baseline
	}
	donorsPause := 1
	if donor := b.last.base; donor != nil && donor.last != nil && donor.last.last != nil {
		donorsPause = min(max(donor.hour-donor.last.hour, 1), 24)
	}
	return max(b.last.baseline, min(b.last.baseline*float64(b.hour-b.last.hour)/float64(donorsPause), firstBaseline))
}

// judgedBy returns the highest baseline by which the nodes may judge b. A rise counts only once it is a day old.
func (b *backup) judgedBy() float64 {
	if b.last == nil {
		return b.inherited()
	}
	first := b // of those within the day
	for first.last.last != nil && first.last.level >= current && b.hour-first.last.hour < 20 {
		first = first.last
	}
	return min(b.borrowed(), first.borrowed())
}

// mustBeMarked reports whether b replaced so much that the manual's table promises an alarm.
func (b *backup) mustBeMarked() bool {
	return isFarAbove(b.replaced, b.baseFiles, b.judgedBy())
}

func isFarAbove(replaced, files int, baseline float64) bool {
	odds := func(share float64) float64 { return share / (1.01 - share) }
	part := share(replaced, files) - rounding
	return replaced >= leastFiles && part >= leastShare && odds(part) >= oddsFactor*odds(baseline)
}

// learn sets the baseline. One unusual backup does not raise it, but two in a row do.
func (b *backup) learn() {
	before := []*backup{b.last}
	if b.last == nil || b.last.gone || b.level < current { // it may have been compared with any of these
		before = append(before, lastOfEachLine(where(b.earlier, b.overlaps))...)
	}
	before = where(before, func(other *backup) bool { return other != nil })
	if !b.listed.Unusual || slices.ContainsFunc(before, (*backup).isMarked) {
		for _, other := range before {
			count := b.files.swappedSince(other.files)
			if b.last == nil && b.level >= current { // what an edit lets in and leaves out is no change
				count = b.files.replacedSince(other.files)
			}
			b.baseline = max(b.baseline, share(count, min(len(other.files), len(b.files))))
		}
	}
	if b.last == nil {
		b.baseline = max(b.baseline, b.inherited())
		return
	}
	b.baseline = max(b.baseline, b.borrowed()*fading)
	for _, other := range before {
		b.baseline = max(b.baseline, other.baseline*fading)
	}
}

// wasTakenBack reports whether b ends a line that its job ran for one stretch, and then left for another.
func (b *backup) wasTakenBack(all []*backup) bool {
	own := where(all, func(other *backup) bool { return other.Job == b.Job })
	stretch := own[slices.IndexFunc(own, b.sameLine) : slices.Index(own, b)+1]
	return !b.Unnamed && newest(own) != b && len(where(all, b.sameLine)) == len(stretch) && len(where(stretch, b.sameLine)) == len(stretch)
}

// running returns the last backup of each line that has run twice, if no overlapping line has begun since.
func running(all []*backup) []*backup {
	return where(lastOfEachLine(all), func(b *backup) bool {
		displaced := slices.ContainsFunc(all[b.number+1:], func(later *backup) bool { return later.last == nil && later.overlaps(b) })
		return b.level >= filtersLevel && b.last != nil && !displaced && !b.wasTakenBack(all)
	})
}
