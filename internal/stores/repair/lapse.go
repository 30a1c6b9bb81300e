package repair

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A node that finds its own shards gone may be running on the wrong disk, or on an empty mount point. Repair puts the
// same shards back, so the right disk stays good. A merge would move the chunks to shards that the right disk lacks.

// lapseMemory is how long an operator has to notice that.
const lapseMemory = 7 * 24 * time.Hour

// noteLapse takes what an audit has found.
func (s *Service) noteLapse(absent bool) error {
	if age := s.lapse.age(); age > lapseMemory || absent && age > time.Hour {
		if err := s.lapse.note(true); err != nil {
			return err
		}
	}
	if absent {
		return s.lapse.note(false)
	}
	return nil
}

func (s *Service) lapsed() bool {
	age := s.lapse.age()
	return age > 0 && age <= lapseMemory
}

// mayMerge reports whether a new pack would outlast the return of every disk that may be the right one.
func (s *Service) mayMerge() bool { return fewDoubtful(s.askHealth()) }

// fewDoubtful reports whether parity can make up for all the nodes that may be on the wrong disk.
func fewDoubtful(replies map[uint32]*HealthReply) bool {
	doubtful := 0
	for _, reply := range replies {
		if reply.Lapsed || !reply.Audited {
			doubtful++
		}
	}
	return doubtful <= vault.CellFailures
}
