package twin

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// tickGap is the least time between the ticks that start countdowns.
	tickGap = 200 * time.Millisecond
	// datedEvery is how often a tick also carries the voters' date.
	datedEvery = restFor / 2
)

// ticker turns the leader's monotonic time into logged run time (R13). Its ticks run
// one at a time, and each covers the time since the one before was measured.
type ticker struct {
	ticks    *batch.Batcher[struct{}, struct{}]
	measured atomic.Pointer[time.Time]
	raw      time.Duration // Config.Raw's reading at that time
	dated    time.Time
	logged   bool // the last tick of this term was logged
}

func (t *ticker) start(ctx context.Context, l *leader) {
	t.measure(l)
	t.ticks = batch.New(refreshLimits, func(waiting []struct{}) ([]struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
		defer cancel()
		return waiting, t.logTick(ctx, l)
	})
}

func (t *ticker) logTick(ctx context.Context, l *leader) error {
	tick := &catalog.Tick{Term: l.term}
	if t.dated.IsZero() || time.Since(t.dated) > datedEvery {
		if dates, _, err := l.readVoters(ctx); err == nil {
			if tick.Calendar, err = l.betterCalendar(ctx, dates[len(dates)/2]); err == nil {
				tick.Date, t.dated = dates[len(dates)/2], time.Now()
			}
		}
	}
	// The count is read before the clock: a tick applies only if it was measured after the
	// one before it was logged. Time in a tick that fails is lost, which only delays.
	tick.After = view(l.Service, catalog.Now).Ticks
	tick.Elapsed = int64(t.measure(l))
	if view(l.Service, neverHadBackups) {
		l.separation.forget() // a new cluster's sites have not parted, however long they take to meet
	}
	l.separation.fill(tick, t.logged)
	_, err := l.propose(ctx, &catalog.Command{Op: &catalog.Command_Tick{Tick: tick}})
	t.logged = err == nil
	return err
}

func neverHadBackups(r rsm.Reader) bool {
	backups, removed := catalog.Totals(r)
	return backups+removed == 0
}

// measure returns the time since it was last called, by whichever clock has run slower.
func (t *ticker) measure(l *leader) (elapsed time.Duration) {
	now := time.Now()
	if last := t.measured.Swap(&now); last != nil {
		elapsed = now.Sub(*last)
	}
	if l.config.Raw != nil {
		raw := l.config.Raw()
		elapsed, t.raw = min(elapsed, raw-t.raw), raw
	}
	return elapsed
}

// tick logs all the time that has passed before the call.
func (t *ticker) tick(ctx context.Context) error {
	_, err := t.ticks.Do(ctx, struct{}{}, 1)
	return err
}

// unlogged returns how far the run time is behind.
func (t *ticker) unlogged() time.Duration { return time.Since(*t.measured.Load()) }

func (l *leader) startCountdowns(ctx context.Context) (time.Duration, error) {
	for range catalog.TicksToStart {
		if err := l.ticker.tick(ctx); err != nil {
			return 0, err
		}
	}
	return restFor, nil
}

// Tick is tick for other services.
func (s *Service) Tick(ctx context.Context) error { return s.tick(ctx) }

// tick brings this node's view of the run time up to date.
func (s *Service) tick(ctx context.Context) error {
	applied, err := askLeader(ctx, s, tickCall, &api.Empty{})
	if err != nil {
		return err
	}
	return s.config.Log.WaitApplied(ctx, applied.Index)
}

func (s *Service) serveTick(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*Applied, error) {
	l, err := s.leader()
	if err != nil {
		return nil, err
	}
	if err := l.ticker.tick(ctx); err != nil {
		return nil, err
	}
	return &Applied{Index: s.config.Log.Applied()}, nil
}
