package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell that is new or rebuilt often runs on new machines, whose clocks may not have been set.
// If it took its calendar from them, it would distrust them for a week once they were right (R13).

// calendarPatience leaves a tick the time to go on without a date.
const calendarPatience = 2 * time.Second

var calendarCall = wire.NewMethod[api.Empty, ClockReply]("twin.calendar", vault.RoleNode, wire.NeedsLeader)

func (s *Service) serveCalendar(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*ClockReply, error) {
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	return &ClockReply{Date: view(s, catalog.Calendar)}, nil
}

// betterCalendar returns the calendar that a young cell should go by in place of its own, or 0.
// It believes clocks that agree with the cluster's date. Otherwise, if it has none, it takes its twin's or cell 0's.
func (s *Service) betterCalendar(ctx context.Context, median int64) (int64, error) {
	own := view(s, catalog.Calendar)
	if own != 0 && (catalog.Steady(own, median) == median || view(s, catalog.Seasoned)) {
		return 0, nil
	}
	// That date can lag by years, so it only ever confirms.
	if rough := time.Unix(s.config.Peers.Map().GetCredentials().GetDate(), 0).UnixMilli(); rough != 0 && catalog.Steady(rough, median) == median {
		return median, nil
	}
	if own != 0 {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, calendarPatience)
	defer cancel()
	reply, err := calendarCall.Call(ctx, s.twin(), new(api.Empty))
	if err == nil && reply.Date == 0 && s.cell != 0 {
		reply, err = calendarCall.Call(ctx, s.config.Peers.Cell(s.site, 0), new(api.Empty))
	}
	return reply.GetDate(), vault.NoEffect(err)
}
