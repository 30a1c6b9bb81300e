package catalog

// From level 5 on, the logs place a parked backup before those that were committed after its parking, whatever the
// servers' dates say, and however short the cut was (R24). See order.go for the rest.

// passedWhileSeeking bounds the search for the first commit after a parking.
const passedWhileSeeking = 64

// wasLoggedBefore reports whether b, which this site has parked, is older than a backup of its source that needed both sites,
// and that this site has logged since. That one can be older only if its commit was in doubt throughout the cut,
// and the source's own clock then shows that it began first.
func (b *Backup) wasLoggedBefore(other *Backup) bool {
	if other.Unparked != 0 || other.Imported != 0 || other.Adopted() || b.siteHad(other) {
		return false
	}
	return other.ID().AskedAt() > b.ID().AskedAt()
}

// highestOrder returns the highest order that a parked backup may get while its cell's orders are ahead of the date, or else 0.
// The twin may not have noticed a short cut, and would give the source's next backup a lower one.
func (b *Backup) highestOrder() uint64 {
	if !b.Tracked || b.Parking.CellOrder <= orderAt(b.Created) {
		return 0
	}
	return b.Parking.CellOrder + aheadSpan + leastRoom
}

// belowLaterCommits takes the order that a parked backup of some date wants, in the span above its cell's. After a short cut,
// newer commits may lie in that span. It then returns the same share of the orders below them.
func (m *machine) belowLaterCommits(cell, wanted uint64, date int64) uint64 {
	if wanted <= cell || wanted > cell+aheadSpan {
		return wanted
	}
	passed := 0
	for id := range Listed(m, "", number(cell+1)) {
		later := liveBackup(m, id)
		if passed++; later.Order > wanted || passed > passedWhileSeeking {
			break
		}
		if later.Unparked == 0 && later.Created >= date {
			return cell + (wanted-cell)*(later.Order-cell-1)/aheadSpan
		}
	}
	return wanted
}
