package rebuild

import (
	"context"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/stores/highwater"
)

const (
	// While commits await the twin's decision, a node counts again after a pause that doubles up to the longest.
	firstCountPause   = 5 * time.Millisecond
	longestCountPause = 200 * time.Millisecond
	// markSyncEvery keeps the mark's syncs from slowing backups down. Only a loss of power meanwhile loses the count.
	markSyncEvery = time.Second
)

// confirmed returns the level of what both sites have logged, and whether this one has further commits.
// A mark that counted those would keep an emptied cell from being made again from its twin.
func (s *Service) confirmed() (level highwater.Level, more bool) {
	state, release := s.Log.Snapshot()
	defer release()
	level, undecided := levelOf(state), catalog.CountUndecided(state).Commits
	level.Committed -= min(undecided, level.Committed)
	return level, undecided > 0
}

// resetMark is the only thing that lowers a mark. It is for a node whose cell is known to be current.
func (s *Service) resetMark() error {
	level, _ := s.confirmed()
	level.Protected = s.levelNow(s.Mark.Value()).Max(s.sharedProtections()).Protected
	defer s.grew.Ring()
	return errors.Join(s.Mark.Reset(level), s.nameProtections(), s.keepMilestones())
}

// KeepMark has the node's mark follow the cell's commits, packs and protections, until ctx ends. Removals raise it as they destroy keys.
func (s *Service) KeepMark(ctx context.Context) {
	var syncDue, countDue <-chan time.Time
	var commitSynced time.Time
	failing := false
	note := func(err error) {
		if err != nil && !failing {
			s.Logger.Warn("the high-water mark is out of date", "error", err)
		}
		failing = err != nil
	}
	looks := time.NewTicker(protectionsEvery)
	defer looks.Stop()
	for pause := firstCountPause; s.Mark != nil; {
		select {
		case <-ctx.Done():
			return
		case <-syncDue:
			syncDue = nil
			note(s.Mark.Raise(highwater.Level{}))
			continue
		case <-looks.C:
			if s.Stage() >= Stage_OPEN {
				note(errors.Join(s.markProtections(), s.nameCommit()))
			}
			continue
		case <-s.grew:
			pause = firstCountPause
		case <-countDue:
			pause = min(2*pause, longestCountPause)
		}
		if !s.await(ctx, func(stage Stage) bool { return stage >= Stage_OPEN }) {
			return
		}
		level, more := s.confirmed()
		if countDue = nil; more {
			countDue = time.After(pause)
		}
		if level.Removed, level.Era = 0, 0; level.Beyond(s.Mark.Value()) != (highwater.Level{}) {
			raise := s.Mark.Note
			// So disks pass the mark after a loss of power only if they are as young as its last second.
			if level.Committed > s.Mark.Value().Committed && time.Since(commitSynced) >= markSyncEvery {
				raise, commitSynced = s.Mark.Raise, time.Now()
			}
			if note(raise(level)); syncDue == nil {
				syncDue = time.After(markSyncEvery)
			}
		}
		pace.Sleep(ctx, firstCountPause)
	}
}
