package peers

import (
	"math"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// recordHalfLife is the time in which a late answer loses half of its weight.
const recordHalfLife = 30 * time.Second

// records add up the late answers of each cellmate, from one watch to the next. In a calm cell nearly all are 0, so the
// first node to be late stands out at once. On noisy hosts all have one, and a node must be late for far longer, or by far more.
type records struct {
	of     map[vault.NodeID]time.Duration
	median time.Duration
	aged   time.Time
}

// note adds one round, and gives each reading its record. A demoted node's stands still, or one long illness would count as noise.
func (s *records) note(now time.Time, mates []reading, late []time.Duration) {
	of := make(map[vault.NodeID]time.Duration, len(mates))
	for i := range mates {
		r := &mates[i]
		if r.record = s.fade(s.of[r.id], now); !r.demoted {
			r.record += late[i]
		}
		of[r.id] = r.record
	}
	s.of, s.median, s.aged = of, usualRecord(mates), now
}

// usual returns the median cellmate's record.
func (s *records) usual(now time.Time) time.Duration { return s.fade(s.median, now) }

func (s *records) fade(record time.Duration, now time.Time) time.Duration {
	return time.Duration(float64(record) * math.Exp2(-float64(now.Sub(s.aged))/float64(recordHalfLife)))
}
