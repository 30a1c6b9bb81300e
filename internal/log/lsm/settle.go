package lsm

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
)

// Each flush of hashes spans every key, and Pebble merges them only at the eighth, however small that is. A rush would thus leave
// its files to be read one by one by whatever follows, and merged at the start of the next. See journal/index-journal.md.

const (
	// Upkeep begins once the tables have not changed for tablesQuiet. The filter waits longestFilterWait at most.
	tablesQuiet       = 2 * time.Second
	longestFilterWait = 10 * time.Minute
	// An idle store is rewritten if its unmerged files are one part in unsettledPart of it or more, so that costs a few times
	// what writing them did. In a larger store they matter less, and in one below smallBytes not at all.
	unsettledPart = 4
)

// keepTidy runs for as long as a store of hashes.
func (s *Store) keepTidy() {
	for s.tablesChanged.Wait(s.life) {
		for began := time.Now(); pace.Sleep(s.life, tablesQuiet) && len(s.tablesChanged) > 0 && time.Since(began) < longestFilterWait; {
			<-s.tablesChanged
		}
		if s.isUnsettled() && s.Compact() == nil { // Pebble has reported any failure
			continue
		}
		if err := s.saveFilter(); err != nil && s.life.Err() == nil {
			s.config.Logger.Warn("cannot keep a copy of a store's filter, so its next start reads more", "folder", s.config.Dir, "error", err)
		}
	}
}

func (s *Store) isUnsettled() bool {
	if s.life.Err() != nil || s.Unflushed() > 0 {
		return false
	}
	metrics := s.db.Metrics()
	unmerged, all := metrics.Levels[0].TablesSize, metrics.Total().TablesSize
	return all > s.config.smallBytes && unsettledPart*unmerged >= all && metrics.Compact.NumInProgress == 0
}
