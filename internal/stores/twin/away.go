package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/protocol/api"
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

// returnPatience is how long a twin that has just started or come back is given to show it.
// Nodes that were down are dialled again within a second.
const returnPatience = 1250 * time.Millisecond

// twinStaysAway is TwinAway, but does not rely on what this node last heard.
func (s *Service) twinStaysAway(ctx context.Context) bool {
	if !s.TwinAway(ctx) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, returnPatience)
	defer cancel()
	for waiting := true; waiting; waiting = pace.Sleep(ctx, returnPatience/20) {
		if _, err := touchCall.Call(ctx, s.twin(), &api.Empty{}); err == nil {
			return false
		}
	}
	return true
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
