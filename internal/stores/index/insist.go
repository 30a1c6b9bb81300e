package index

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// insistTries is how often in a row a rebuild sends rows that an owner misses, and insistPause the time
	// between, in which an owner stops counting as stuck.
	insistTries = 12
	insistPause = 2 * ownerTimeout
	// ownerGrace is how long a rebuild waits for an owner that is down, which covers a pause or a restart.
	ownerGrace = time.Minute
	leastRows  = 16
)

// insist adds a rebuild's rows at this site. Those that an owner is too busy for, or briefly away for, are
// sent again, fewer at a time: to count them as missed would start the whole rebuild anew.
func (s *Service) insist(ctx context.Context, rows []byte) error {
	here := s.here()
	for size, tries := maxRows/4, 0; len(rows) > 0 && tries < insistTries; {
		part := rows[:min(len(rows), size*pairBytes)]
		got := s.send(ctx, here, opAdd, part)
		var again []byte
		for i := range len(part) / pairBytes {
			if got.status(i) != unreached {
				continue
			}
			row := part[i*pairBytes:][:pairBytes]
			if lasted, _ := site.DownFor(s.peers, s.layout().owner(here, partitionOf(row))); lasted < ownerGrace {
				again = append(again, row...)
			} else {
				s.noteMissed(here, row, gapOf(row, true))
			}
		}
		if rows = rows[len(part):]; len(again) == 0 {
			tries = 0
			continue
		}
		if rows, size, tries = append(again, rows...), max(size/4, leastRows), tries+1; !pace.Sleep(ctx, insistPause) {
			break
		}
	}
	return s.tell(ctx, opAdd, rows)
}
