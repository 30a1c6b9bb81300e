package catalog

import (
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// HasLine reports whether the backup is of a line. One that is independent is of none, and a record below level 3 does not say.
func (b *Backup) HasLine() bool { return b.Tracked && b.Series != 0 && !b.Independent }

// Line returns the backup's line, if it has one.
func (b *Backup) Line() policy.Line {
	return policy.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: b.Filters}
}

func (b *Backup) listedLine() *api.Line {
	if !b.HasLine() {
		return nil
	}
	return &api.Line{Series: b.Series, SeriesRest: b.SeriesRest, Filters: b.Filters}
}
