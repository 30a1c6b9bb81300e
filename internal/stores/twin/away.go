package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// TwinAway reports whether this cell cannot work with its twin: the twin's nodes are known to be down, or have stopped
// answering with their quorum. It waits, for a second at most, only if they are up and were silent until just now.
func (s *Service) TwinAway(ctx context.Context) bool {
	if wire.Down(s.twin()) {
		return !s.config.Compared() || s.cellmatesCutOffToo(ctx)
	}
	return s.touchFailed.Load() && !s.twinServes(ctx)
}

// cellmatesCutOffToo asks them once in touchGap. A node that alone has lost its way sends its clients to the others.
func (s *Service) cellmatesCutOffToo(ctx context.Context) bool {
	if last := s.allCutOff.Load(); last != nil && time.Since(*last) < touchGap {
		return true
	}
	if s.config.Stranded(ctx) {
		return false
	}
	s.allCutOff.Store(new(time.Now()))
	return true
}

// TodayAlone returns the date by this cell's voters alone.
func (s *Service) TodayAlone(ctx context.Context) (int64, error) {
	here, err := s.probe(ctx, &ProbeRequest{})
	return here.GetDate(), err
}
