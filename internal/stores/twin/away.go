package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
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

// reunitePatience is how long a change waits for what the twin took alone. One that needs the twin fails anyway if that is silent.
const reunitePatience = site.ElectionPatience

var (
	reuniteCall   = wire.NewMethod[api.Empty, api.Empty]("twin.reunite", vault.RoleNode, wire.NeedsLeader)
	reuniteLimits = batch.Limits{InFlight: 1, BatchWeight: 1 << 20, QueueWeight: 1 << 20}
)

// Reunite comes before a client's change. If this node has been out of touch with the twin, and may be in touch again,
// the two first exchange the holds and revocations that either took alone (R26). At other times it costs nothing.
func (s *Service) Reunite(ctx context.Context) {
	if !s.reunited() && !s.TwinAway(ctx) {
		_, _ = s.reunions.Do(ctx, struct{}{}, 1) // the next change tries again
	}
}

func (s *Service) reunited() bool { return s.missedTouches.Load() == s.reunitedAfter.Load() }

func (s *Service) reunite(waiting []struct{}) ([]struct{}, error) {
	missed := s.missedTouches.Load()
	if missed == s.reunitedAfter.Load() {
		return waiting, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), reunitePatience)
	defer cancel()
	exchange := func() error {
		return both(
			func() error { _, err := s.serveReunite(ctx, nil, nil); return err },
			func() error { _, err := reuniteCall.Call(ctx, s.twin(), new(api.Empty)); return err },
		)
	}
	// A twin that answers may have yet to dial this cell again.
	began, err := time.Now(), exchange()
	for err != nil && !wire.Down(s.twin()) && time.Since(began) < returnPatience && pace.Sleep(ctx, returnPatience/20) {
		err = exchange()
	}
	if err == nil {
		s.reunitedAfter.Store(missed)
	}
	return waiting, err
}

// serveReunite sends this cell's holds, and fetches the twin's revocations.
func (s *Service) serveReunite(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	return new(api.Empty), both(
		func() error { return s.config.RefreshMap(ctx, s.twin()) },
		func() error {
			if err := s.config.Log.Barrier(ctx); err != nil || view(s, catalog.GetAloneTotals).UncopiedHolds == 0 {
				return err
			}
			return s.copyLoneHolds(ctx)
		},
	)
}
