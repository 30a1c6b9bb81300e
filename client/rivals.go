package client

import (
	"slices"
	"time"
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

// mayOutlive reports whether a line that seems replaced may be a full job which has yet to run again. That is so if it has
// run in turn with another job of the same paths: an edit of the quick job looks just like an edit of the full one.
func (ls *Lines) mayOutlive(line, own *Line) bool {
	namesTell := line.Job != "" && own.Job != "" && (line.Job != own.Job || !line.resumed)
	if namesTell || line.Previous.IsZero() || !line.Last.SameSeries(own.Last) || own.Last.hasAllOf(line.Last) {
		return false
	}
	return slices.ContainsFunc(ls.bySeries[line.Last.lineSeries()], func(other *Line) bool {
		return other != line && !other.Previous.IsZero() && !other.beganAfter(line) && !line.beganAfter(other)
	})
}

// fullest returns the line that leaves out least among one and its rivals of the same paths. It returns nil if each of them
// lacks something, or if that line may have been replaced, since its last backup could then be out of date.
func (ls *Lines) fullest(own *Line, now time.Time) *Line {
	all := slices.DeleteFunc(append([]*Line{own}, ls.rivals(own, now)...), func(line *Line) bool { return !line.Last.SameSeries(own.Last) })
	for _, line := range all {
		hasMore := func(other *Line) bool { return !line.Last.hasAllOf(other.Last) }
		if !slices.ContainsFunc(all, hasMore) && !ls.isReplaced(line) {
			return line
		}
	}
	return nil
}
