package catalog

import "github.com/lockvault/lockvault/internal/formats/policy"

// Scope is the backups among which a predecessor is sought: all of a source's, those of one series, or those of one line.
type Scope struct {
	source string
	// line has series 0 for a whole source.
	line   policy.Line
	isLine bool
}

// OfSource returns the scope of all of a source's backups.
func OfSource(source string) Scope { return Scope{source: source} }

// OfSeries returns the scope of a source's backups of the same paths, whatever they leave out. Series 0 stands for any paths.
func OfSeries(source string, series uint32) Scope {
	return Scope{source: source, line: policy.Line{Series: series}}
}

// OfLine returns the scope of a source's backups of the same paths and filters.
func OfLine(source string, line policy.Line) Scope { return Scope{source, line, true} }

// AnyFilters widens the scope of a line to its series.
func (s Scope) AnyFilters() Scope {
	s.line.Filters, s.isLine = nil, false
	return s
}

func (s Scope) has(b *Backup) bool {
	switch {
	case s.line.Series == 0:
		return true
	case !b.standsInSeries():
		return false
	case s.isLine:
		return b.Tracked && s.line.Same(b.Line())
	default:
		return s.line.SameSeries(b.Line())
	}
}

// Kin returns the scope of the backup's line or, if its record does not say what it leaves out, of its series.
func (b *Backup) Kin() Scope {
	if b.HasLine() {
		return OfLine(b.Source, b.Line())
	}
	return OfSeries(b.Source, b.Series)
}

// reviewedIn returns the scope in which the log looks for the backup's predecessor. Below level 4 it knew no lines.
func (b *Backup) reviewedIn() Scope {
	if b.Place != nil {
		return b.Kin()
	}
	return OfSeries(b.Source, b.Series)
}

// standsInSeries reports whether a later backup may be compared with b. A redaction may have left nothing to compare.
func (b *Backup) standsInSeries() bool {
	return b.Series != 0 && !b.Independent && (b.Replaces == nil || b.Files > 0)
}
