package choose

import (
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/formats/policy"
)

// rivals returns the lines that a user may mean in place of one, the newest first. Those are the other running lines,
// and the ones that only look stopped or new because a job was edited.
func (ls *Lines) rivals(own *Line, now time.Time) (rivals []*Line) {
	for _, line := range slices.Backward(ls.All()) {
		if line == own || !line.isRecent(now) {
			continue
		}
		if !ls.isReplaced(line) && ls.isJob(line, now) || ls.mayOutlive(line, own) {
			rivals = append(rivals, line)
		}
	}
	return rivals
}

// isJob tells a line that will go on from a single backup that was made by hand. It has a name, or has had two backups,
// or carries on from a line whose paths overlap.
func (ls *Lines) isJob(line *Line, now time.Time) bool {
	return line.Job != "" || line.repeats(now) || slices.ContainsFunc(ls.all, func(earlier *Line) bool {
		if !earlier.isRecent(now) || !line.beganAfter(earlier) {
			return false
		}
		overlap, _ := line.overlap(earlier.Last)
		return overlap
	})
}

// mayOutlive reports whether a line that seems replaced may be a full job which has yet to run again. Unless names tell,
// a new or edited quick job looks just like an edit of the full one. That matters only if own lacks something of it.
// A single backup counts too, since it may be the only full one.
func (ls *Lines) mayOutlive(line, own *Line) bool {
	namesTell := line.Job != "" && own.Job != "" && (line.Job != own.Job || !line.resumed)
	if namesTell || line.Last.Independent || own.Last.Independent {
		return false
	}
	overlap, _ := own.overlap(line.Last)
	return (overlap || own.Overlaps(line)) && !own.Last.covers(line.Last)
}

// covers reports whether a backup is known to name all the paths of another, and has no filter which that one lacks.
func (l *Listing) covers(other *Listing) bool {
	namesAll := l.SameSeries(other) || l.Details != nil && other.Details != nil && Covers(l.Details, other.Details)
	return namesAll && l.filters().Within(other.filters())
}

func (l *Listing) filters() policy.Omissions {
	return slices.Concat(l.line.GetFilters(), l.readFilters)
}

// fullest returns the line that leaves out least among one and its rivals of the same paths. It returns nil if each of them
// lacks something, or if that line may have been replaced, since its last backup could then be out of date.
func (ls *Lines) fullest(own *Line, now time.Time) *Line {
	all := slices.DeleteFunc(append([]*Line{own}, ls.rivals(own, now)...), func(line *Line) bool { return !line.Last.hasSamePaths(own.Last) })
	for _, line := range all {
		hasMore := func(other *Line) bool { return !line.Last.covers(other.Last) || isTwin(line, other) }
		if !slices.ContainsFunc(all, hasMore) && !ls.isReplaced(line) {
			return line
		}
	}
	return nil
}

// isTwin reports whether two lines leave out the same, and so differ only by their names.
func isTwin(line, other *Line) bool {
	return namesDiffer(line.Job, other.Job) && other.Last.covers(line.Last)
}
