package choose

import (
	"slices"
	"time"
)

// OtherSeries is the last backup of a series beside the chosen backup's. Its Details are nil if they cannot be read.
type OtherSeries struct {
	*Listing
	// Recent means that it is within RunningWindow of the chosen backup, or newer.
	Recent bool
	// InTurn means that the two were plainly saved in turn by then. Otherwise one may have replaced the other.
	InTurn bool
}

// OtherSeriesAmong returns the other series of chosen's source: those that are saved in turn, and then the newest.
// A backup of a release that knew no series counts as one of its own.
func OtherSeriesAmong(saved, parked []*Listing, chosen *Listing) []OtherSeries {
	inTurn := savedInTurn(saved, chosen)
	var first, rest []OtherSeries
	met := map[uint32]bool{chosen.Series: true}
	for _, l := range slices.Backward(slices.Concat(saved, parked)) {
		if l.ID == chosen.ID || l.Series != 0 && met[l.Series] {
			continue
		}
		met[l.Series] = true
		if other := (OtherSeries{l, chosen.Created.Sub(l.Created) <= RunningWindow, inTurn[l.Series]}); other.InTurn {
			first = append(first, other)
		} else {
			rest = append(rest, other)
		}
	}
	others := slices.Concat(first, rest)
	return others[:min(len(others), MaxOthers)]
}

// savedInTurn returns the series that were saved again between the first backup of chosen's series and chosen.
func savedInTurn(saved []*Listing, chosen *Listing) map[uint32]bool {
	lines := LinesOf(slices.DeleteFunc(slices.Clone(saved), func(l *Listing) bool { return l.Created.After(chosen.Created) }))
	began := map[uint32]time.Time{}
	for _, line := range lines.all {
		if date, known := began[line.Last.Series]; !known || line.Began.Before(date) {
			began[line.Last.Series] = line.Began
		}
	}
	inTurn := map[uint32]bool{}
	for _, line := range lines.all {
		last := line.Last
		if last.Series != 0 && line.isRecent(chosen.Created) && began[last.Series].Before(last.Created) && began[chosen.Series].Before(last.Created) {
			inTurn[last.Series] = true
		}
	}
	return inTurn
}
