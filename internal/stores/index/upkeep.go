package index

import (
	"cmp"
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/log/packdir"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	// Changes go to disk once they stop coming, or the first is maxFlushAge old.
	maxFlushAge = 30 * time.Second

	// Mending pauses between rounds, and for longer while it fails.
	firstMendPause   = 100 * time.Millisecond
	longestMendPause = 5 * time.Second
	restPause        = time.Second
	// pullPatience is how long the other site's copy is waited for before rebuilding instead.
	pullPatience = 5 * time.Second
	// checkupInterval bounds the life of a gap that nobody reported, as when its only witness died.
	checkupInterval = 24 * time.Hour
	// With a short deadline, a change is still compared before the journals forget it.
	checkupsPerLife = 2
	shortestCheckup = time.Minute

	livesPerDeadline   = 4
	longestJournalLife = 7 * 24 * time.Hour
)

func (s *Service) flush() error {
	s.followLevel()
	return s.endDropping(func() error { return s.store.flush(min(s.clock.Now().UnixMilli(), s.gaps.wholeUntil())) })
}

// makeRoom keeps upkeep from filling the memory that new entries need.
func (s *Service) makeRoom() error {
	if s.store.unflushed() >= flushEntries {
		return s.flush()
	}
	if j := &s.store.journal; j.extent().end-j.written() >= bufferedChanges {
		s.store.writeJournal()
	}
	return nil
}

func (s *Service) keepFlushed(ctx context.Context) {
	for ok := true; ok; ok = s.awaitChanges(ctx) && s.awaitIdle(ctx) {
		s.trimJournal()
		var err error
		if damage := s.store.damage.Load(); damage != nil {
			s.logger.Warn("this node's part of the index is damaged, and will be refilled", "error", *damage)
			s.gaps.open(gap{since: 0})
			err = s.store.wipe()
			s.gaps.open(gap{since: 0}) // a refill may have begun before the wipe
		} else {
			err = s.flush()
		}
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("cannot write the index", "error", err)
			pace.Sleep(ctx, longestMendPause)
			s.store.dirty.Ring()
		}
	}
}

// journalLife is how long a change is kept. The drop of an erased chunk has its name, and may come late in the deadline.
func (s *Service) journalLife() time.Duration {
	deadline := time.Duration(s.peers.Map().GetSettings().GetCompactionDeadline())
	return min(cmp.Or(deadline/livesPerDeadline, longestJournalLife), longestJournalLife)
}

func (s *Service) trimJournal() {
	before := s.store.journal.extent().first
	if err := s.store.journal.trim(s.journalLife(), s.store.entries.Load()); err != nil {
		s.logger.Warn("cannot remove old parts of the index's journal", "error", err)
	}
	if s.store.keeps() && s.store.journal.extent().first != before {
		s.store.mark(func(*marks) {})
	}
}

// awaitChanges also returns when the journal may have grown too old.
func (s *Service) awaitChanges(ctx context.Context) bool {
	if s.store.journal.isEmpty() {
		return s.store.dirty.Wait(ctx)
	}
	return s.store.dirty.WaitFor(ctx, min(s.journalLife()/filesPerLife, turnInterval))
}

func (s *Service) awaitIdle(ctx context.Context) bool {
	began := time.Now()
	for changed := began; time.Since(began) < maxFlushAge && s.store.damage.Load() == nil; {
		select {
		case <-ctx.Done():
			return false
		case <-s.brimming:
			return true
		case <-time.After(pace.IdleAfter):
		}
		select {
		case <-s.store.dirty:
			changed = time.Now()
		default:
		}
		if time.Since(changed) >= 3*recordBudget.longestPause { // a pause between two rounds of records is no end
			return true
		}
	}
	return true
}

// keepWhole mends each gap.
func (s *Service) keepWhole(ctx context.Context) {
	s.layout()
	started := time.Now()
	s.persist(ctx, "read the pack directory", func() error { return s.log.Barrier(ctx) })
	if s.isNew && s.clusterIsNew() {
		s.handedOver.Store(false)
		s.gaps.mended()
		// Other cells may have packs. The other site's copy then has their entries.
		pull := func() error { return s.catchUp(ctx, gap{}, func(gap) {}) }
		if len(s.peers.Map().Cells) > 1 && pace.Retry(ctx, pullPatience, pull) != nil && ctx.Err() == nil {
			s.gaps.open(gap{})
		}
	} else {
		if !s.gaps.all().kept { // what the crash lost here may still wait at the other site's hub
			pace.Sleep(ctx, time.Until(started.Add(2*recordBudget.longestPause)))
		}
		s.gaps.wake.Ring()
	}
	for s.gaps.wake.Wait(ctx) {
		s.followLevel()
		var missed gap
		began, taken := time.Now(), s.taken.Load()
		refill := func() error {
			missed = s.gaps.take()
			return s.refill(ctx, missed)
		}
		if !s.persist(ctx, "refill the index", refill) {
			return
		}
		if s.replayDrops(ctx, missed); ctx.Err() != nil {
			return
		}
		s.gaps.mended()
		if taken = s.taken.Load() - taken; taken > 0 {
			s.logger.Info("the index has caught up", "standby", s.isStandby, "changes read", taken, "took", time.Since(began))
		}
		if missed.since != whole { // or the next start would find the same gap
			s.store.mark(func(*marks) {})
		}
		if missed.drops != 0 {
			s.store.dirty.Ring()
		}
		pace.Sleep(ctx, restPause)
	}
}

// keepCheckingUp goes by a saved time, so that restarts do not put it off.
func (s *Service) keepCheckingUp(ctx context.Context) {
	for last := s.store.marks().compared; ; {
		interval, now := checkupInterval, s.clock.Now()
		if s.store.keeps() {
			interval = min(interval, max(s.journalLife()/checkupsPerLife, shortestCheckup))
		}
		last = min(cmp.Or(last, whole), now.UnixMilli())
		s.store.mu.Lock()
		s.store.counts.compared = last // it is worth no flush
		s.store.mu.Unlock()
		if !pace.Sleep(ctx, max(interval-now.Sub(time.UnixMilli(last)), shortestCheckup)) {
			return
		}
		began := s.clock.Now().UnixMilli()
		if s.checkUp(ctx, last); ctx.Err() != nil {
			return
		}
		last = began
		s.store.mark(func(m *marks) { m.compared = began })
	}
}

// clusterIsNew judges by this node's cell. It spares the nodes of a new cluster from all reading the packs' tables for nothing.
func (s *Service) clusterIsNew() (isNew bool) {
	s.log.View(func(r rsm.Reader) {
		isNew = packdir.Cycle(r) == 0 && packdir.Sum(r).RegisteredPacks == 0 && packdir.SiteWhole(r)
	})
	return isNew
}

// persist repeats try until it succeeds, and reports whether it did before ctx ended.
func (s *Service) persist(ctx context.Context, what string, try func() error) bool {
	for pause := firstMendPause; ; pause = min(2*pause, longestMendPause) {
		err := try()
		if err == nil {
			return true
		}
		s.logger.Debug("cannot "+what+" yet", "error", err)
		if !pace.Sleep(ctx, pause) {
			return false
		}
	}
}
