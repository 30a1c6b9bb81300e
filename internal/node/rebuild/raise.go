package rebuild

import (
	"context"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

const (
	// packsPause keeps a node from writing its mark for every pack.
	packsPause = 5 * time.Millisecond
	// markEvery is how often a node syncs its mark, and adds what no client has waited for.
	markEvery = time.Second
)

// confirmedIn returns the level of what both sites have logged.
// A mark that counted further commits would keep an emptied cell from being made again from its twin.
func confirmedIn(r rsm.Reader) highwater.Level {
	level := levelOf(r)
	level.Committed -= min(catalog.CountUndecided(r).Commits, level.Committed)
	if !catalog.GetAloneTotals(r).Pending() {
		level.Alone = 0
	}
	return level
}

func (s *Service) confirmed() highwater.Level {
	state, release := s.Log.Snapshot()
	defer release()
	return confirmedIn(state)
}

// resetMark is the only thing that lowers a mark. It is for a node whose cell is known to be current.
func (s *Service) resetMark() error {
	level := s.confirmed()
	level.Protected = s.levelNow(s.Mark.Value()).Max(s.sharedProtections()).Protected
	defer s.grew.Ring()
	return errors.Join(s.Mark.Reset(level), s.nameProtections(), s.keepMilestones())
}

// KeepMark has the node's mark follow its log, until ctx ends. It is for packs, and for a node that has missed a
// request: commits, protections and removals all raise the marks before they are acknowledged.
func (s *Service) KeepMark(ctx context.Context) {
	looks := time.NewTicker(markEvery)
	defer looks.Stop()
	failing := false
	for s.Mark != nil && s.await(ctx, func(stage Stage) bool { return stage >= Stage_OPEN }) {
		var err error
		select {
		case <-ctx.Done():
			return
		case <-looks.C:
			looks.Reset(pace.ToBeat(markEvery))
			level := s.confirmed()
			level.Removed, level.Era = 0, 0
			err = errors.Join(s.Mark.Raise(level), s.markProtections(), s.clearAlone())
		case <-s.grew:
			err = s.Mark.Note(highwater.Level{Packs: view(s, PackCount)})
			pace.Sleep(ctx, packsPause)
		}
		if err != nil && !failing {
			s.Logger.Warn("the high-water mark is out of date", "error", err)
		}
		failing = err != nil
	}
}
