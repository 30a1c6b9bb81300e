package policy

import "bytes"

// Line identifies a source's backups of the same paths and the same filters, which the manual calls a job.
// A nightly backup of /home and an hourly one that excludes *.iso are two lines of one series.
type Line struct {
	// Series is the start of the paths' tag, and SeriesRest the rest. A record below level 4 lacks the rest.
	Series     uint32
	SeriesRest []byte
	Filters    Omissions
}

// SameSeries reports whether two lines are of the same paths.
func (l Line) SameSeries(other Line) bool {
	bothHaveRest := len(l.SeriesRest) > 0 && len(other.SeriesRest) > 0
	return l.Series == other.Series && (!bothHaveRest || bytes.Equal(l.SeriesRest, other.SeriesRest))
}

// Same reports whether two lines are one.
func (l Line) Same(other Line) bool {
	return l.SameSeries(other) && l.Filters.Within(other.Filters) && other.Filters.Within(l.Filters)
}
