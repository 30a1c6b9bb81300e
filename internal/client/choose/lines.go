package choose

import (
	"cmp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// RunningWindow is how long a line still counts as running after its last backup. It covers a monthly job.
const RunningWindow = api.RunningWindow

// Line is a source's backups of the same paths and the same filters, which the manual calls a job. Two names make two lines.
//
// Records of 0.6.0 do not say what they leave out, so each of their series is one line. A source's
// independent backups, which are its S3 objects and the names that it saved once, are one line too.
type Line struct {
	// Last is its newest backup.
	Last *Listing
	// Job is the name in its newest backup that has one, or empty.
	Job string
	// Began is the date of its first backup, and Previous that of the one before Last, or zero. Both backups may have gone.
	Began, Previous time.Time

	// overlaps is as in api.LinePlace, if placed is set.
	overlaps []uint32
	placed   bool
	// first and last are the places of its oldest and newest backups among those that were added.
	first, last int
	// named is the date of its first backup with a name, or zero.
	named time.Time
	// resumed says that it has run again after another line of the same name, so that the name stands for two jobs.
	resumed bool
	// fuller are the earlier backups that leave out less than all later ones. Only a line of 0.6.0's records has any.
	fuller []*Listing
}

// Newest returns the line's backups that no later one stands in for, as a policy judges that. Last comes last.
func (line *Line) Newest() []*Listing { return append(slices.Clip(line.fuller), line.Last) }

// Lines groups one source's backups. The zero value is empty. It holds one Listing for each line.
type Lines struct {
	all      []*Line
	bySeries map[uint32][]*Line
	byName   map[string]*Line // of the last backup with that name
	added    int
}

// LinesOf groups one source's backups, which come oldest first.
func LinesOf(backups []*Listing) *Lines {
	lines := new(Lines)
	for _, l := range backups {
		lines.Add(l)
	}
	return lines
}

// Add takes the source's next backup, and returns its line.
func (ls *Lines) Add(l *Listing) *Line {
	line := ls.Of(l)
	if line == nil || !l.Independent && namesDiffer(line.Job, l.Job) {
		line = ls.begin(l)
	} else {
		isCovered := func(earlier *Listing) bool { return l.filters().Within(earlier.filters()) }
		line.fuller = slices.DeleteFunc(line.Newest(), isCovered)
		line.Previous = line.Last.Created
		line.resumed = line.resumed || ls.byName[l.Job] != nil && ls.byName[l.Job] != line
	}
	if l.Job != "" {
		ls.byName[l.Job], line.named = line, cmp.Or(line.named, l.Created)
	}
	line.Last, line.Job, line.last = l, cmp.Or(l.Job, line.Job), ls.added
	ls.added++
	if l.place == nil {
		return line
	}
	line.overlaps, line.placed = l.place.Overlaps, true
	if began := dateOf(l.place.Began); !began.IsZero() && began.Before(line.Began) {
		line.Began = began
	}
	if previous := dateOf(l.place.Previous); previous.After(line.Previous) {
		line.Previous = previous
	}
	return line
}

func (ls *Lines) begin(l *Listing) *Line {
	line, siblings := &Line{Began: l.Created, first: ls.added}, ls.bySeries[l.lineSeries()]
	if l.place == nil && len(siblings) == 0 && !l.seriesBefore.IsZero() { // all that a record of 0.7.0 remembers
		line.Began, line.Previous = l.seriesBefore, l.seriesBefore
	}
	if ls.bySeries == nil {
		ls.bySeries, ls.byName = map[uint32][]*Line{}, map[string]*Line{}
	}
	ls.all, ls.bySeries[l.lineSeries()] = append(ls.all, line), append(siblings, line)
	return line
}

// Of returns a backup's line, or nil if no backup of that line has been added.
// If several lines differ only by their names, and none has the backup's, it returns the first.
func (ls *Lines) Of(l *Listing) (found *Line) {
	for _, line := range slices.Backward(ls.bySeries[l.lineSeries()]) {
		if !line.Last.sameButForName(l) {
			continue
		}
		if found = line; l.Job != "" && line.Job == l.Job {
			break
		}
	}
	return found
}

// isNamed reports whether a backup has a job's name, or is from before that job got it.
func (ls *Lines) isNamed(l *Listing, name string) bool {
	if l.Job != "" || l.Independent {
		return l.Job == name
	}
	line := ls.Of(l)
	isShared := slices.ContainsFunc(ls.bySeries[l.lineSeries()], func(other *Line) bool { return other != line && other.Last.sameButForName(l) })
	return line.Job == name && l.Created.Before(line.named) && !isShared
}

func namesDiffer(a, b string) bool { return a != "" && b != "" && a != b }

// Before returns the date of the backup before one that is about to be added, in its line, or zero. That backup may have gone.
func (ls *Lines) Before(l *Listing) time.Time {
	previous := dateOf(l.place.GetPrevious())
	if line := ls.Of(l); line != nil && line.Last.SameLine(l) && line.Last.Created.After(previous) {
		return line.Last.Created
	}
	return previous
}

// All returns every line, in the order of their last backups.
func (ls *Lines) All() []*Line {
	return slices.SortedFunc(slices.Values(ls.all), func(a, b *Line) int { return a.last - b.last })
}

// Running returns the lines from which more backups can be expected, in the order of All. Such a line has had two
// backups, the last within RunningWindow before now, and no line that may be an edit of its job has begun since.
func (ls *Lines) Running(now time.Time) []*Line {
	return slices.DeleteFunc(ls.All(), func(line *Line) bool {
		ends := func(later *Line) bool { return later.replaces(line) && !later.wasByHand(line, now) }
		return !line.repeats(now) || slices.ContainsFunc(ls.all, ends)
	})
}

// editPatience is how many of a job's gaps may pass before an edit of it has run twice.
const editPatience = 3

// wasByHand reports whether a line is a single unnamed backup that would have repeated by now, if it were an edit of a job.
func (line *Line) wasByHand(job *Line, now time.Time) bool {
	isLate := now.Sub(job.Last.Created) > editPatience*job.Last.Created.Sub(job.Previous)
	return line.Job == "" && line.Previous.IsZero() && isLate
}

// repeats reports whether a line has had two backups, the last within RunningWindow before now.
func (line *Line) repeats(now time.Time) bool {
	return !line.Previous.IsZero() && line.isRecent(now)
}

// RepeatedAfter reports whether a line has had two backups after a date, the last of them at format level 4.
func (line *Line) RepeatedAfter(date time.Time) bool { return line.placed && line.Previous.After(date) }

func (line *Line) isRecent(now time.Time) bool { return now.Sub(line.Last.Created) <= RunningWindow }

func (ls *Lines) isReplaced(line *Line) bool {
	return slices.ContainsFunc(ls.all, func(later *Line) bool { return later.replaces(line) })
}

// beganAfter reports whether a line's first backup came after another's last.
func (line *Line) beganAfter(other *Line) bool {
	return line.first > other.last && !line.Began.Before(other.Last.Created)
}

// replaces reports whether a line may be an edit of the job that made another. It must have begun after that one's last backup,
// with paths that overlap. Where both have names, those decide, and they also show an edit that was taken back.
// A line that is known to have no name ends none that has one.
func (line *Line) replaces(earlier *Line) bool {
	if line.last <= earlier.last || line.Last.Independent != earlier.Last.Independent {
		return false
	}
	if line.Job != "" && earlier.Job != "" {
		return line.Job == earlier.Job && (line.beganAfter(earlier) || line.takesBack(earlier))
	}
	if !line.beganAfter(earlier) || earlier.Job != "" && !line.Last.JobUnknown {
		return false
	}
	overlap, known := line.overlap(earlier.Last)
	return overlap || !known
}

// takesBack reports whether a line has run again after an edit of its job, which made the other line in one stretch.
// Two lines that take turns are two jobs, even under one name.
func (line *Line) takesBack(edit *Line) bool {
	ranBetween := line.Previous.After(edit.Began) && line.Previous.Before(edit.Last.Created)
	if edit.resumed || ranBetween || line.Began.After(edit.Began) {
		return false
	}
	overlap, _ := edit.overlap(line.Last)
	return overlap
}

// overlap reports whether a line's paths overlap those of a backup from before it began.
// Records below level 4 do not say, and then only the Details of both can.
func (line *Line) overlap(other *Listing) (overlap, known bool) {
	own := line.Last
	switch {
	case line.isRecordedToOverlap(other):
		return true, true
	case own.Details != nil && other.Details != nil:
		return own.Details.meets(other.Details) || other.Details.meets(own.Details), true
	}
	return false, line.placed && other.Series != 0
}

// Overlaps reports whether the records of two lines of one source say that they have some path in common.
func (line *Line) Overlaps(other *Line) bool {
	return line.isRecordedToOverlap(other.Last) || other.isRecordedToOverlap(line.Last)
}

func (line *Line) isRecordedToOverlap(earlier *Listing) bool {
	return line.Last.SameSeries(earlier) || slices.Contains(line.overlaps, earlier.Series)
}

// SameSeries reports whether two backups of one source are of the same paths, whatever they exclude.
func (l *Listing) SameSeries(other *Listing) bool {
	if l.Independent || other.Independent {
		return l.Independent == other.Independent
	}
	return l.streamJob == other.streamJob && l.identity().SameSeries(other.identity())
}

// SameLine reports whether two backups of one source are of one Line.
func (l *Listing) SameLine(other *Listing) bool {
	return l.sameButForName(other) && (l.Independent || !namesDiffer(l.Job, other.Job))
}

// hasSamePaths is SameSeries, or else goes by the details that are at hand.
func (l *Listing) hasSamePaths(other *Listing) bool {
	return l.SameSeries(other) || l.Details != nil && other.Details != nil && slices.Equal(l.Details.Paths, other.Details.Paths)
}

func (l *Listing) sameButForName(other *Listing) bool {
	return l.SameSeries(other) && (l.Independent || (l.line == nil) == (other.line == nil) && l.identity().Same(other.identity()))
}

// hasAllOf reports whether a backup is of the same paths as another, and has no filter which that one lacks.
func (l *Listing) hasAllOf(other *Listing) bool {
	return l.SameSeries(other) && l.identity().Filters.Within(other.identity().Filters)
}

func (l *Listing) identity() policy.Line {
	return policy.Line{Series: l.Series, SeriesRest: l.line.GetSeriesRest(), Filters: l.line.GetFilters()}
}

// lineSeries is equal for the backups of one line.
func (l *Listing) lineSeries() uint32 {
	if l.Independent {
		return 0
	}
	return l.Series
}
