package cleanup

import (
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A search for erasures that takes longer than quickSearch is followed by a rest of searchRest times as long.
const (
	quickSearch = 10 * time.Millisecond
	searchRest  = 30
)

// owed is the last search for erasures whose chunks may not have been reclaimed.
type owed struct {
	oldest atomic.Int64
	next   atomic.Pointer[time.Time]
}

// oldestOwed returns the date of this cell's oldest erasure that has yet to be through its cycles, or 0.
func (s *Service) oldestOwed() int64 {
	began := time.Now()
	if next := s.owed.next.Load(); next == nil || began.After(*next) {
		state, release := s.Log.Snapshot()
		defer release()
		s.owed.oldest.Store(catalog.OldestErasure(state, epochsToReclaim(state)))
		if took := time.Since(began); took > quickSearch {
			s.owed.next.Store(new(began.Add(searchRest * took)))
		}
	}
	return s.owed.oldest.Load()
}

// epochsToReclaim is how many epochs must have followed an erasure for its chunks to have been reclaimed by now. Each cycle logs one as it begins.
func epochsToReclaim(r rsm.Reader) int {
	epoch, newest := catalog.Epoch(r), Newest(r) // only cell 0 knows whether the other cells have swept
	switch {
	case packdir.Cycle(r) <= epoch, !newest.Finished && vault.Cycle(newest.Cycle) == epoch+1:
		return CyclesToReclaim + 1
	case epoch == 1 && packdir.Sum(r).CondemnedChunks == 0: // the very first cycle's epoch leaves no trace
		return CyclesToReclaim - 1
	}
	return CyclesToReclaim
}
