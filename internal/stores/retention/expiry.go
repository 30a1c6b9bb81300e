package retention

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

const (
	// expiredBy stands for the requester in the audit trail.
	expiredBy = "retention"
	// dateRecheck is how often backups that wait only for a date are looked at, since clocks may be put right.
	dateRecheck = 5 * time.Second
)

// ExpireDue expires the backups of this home whose retention has ended (R13), or that no policy keeps (R17).
func (s *Service) ExpireDue(ctx context.Context) error {
	return vault.NoEffect(pace.Retry(ctx, site.ElectionPatience, func() error {
		if err := s.config.Log.Barrier(ctx); err != nil {
			return err
		}
		if err := s.applyPolicies(ctx, new(planned)); err != nil {
			return err
		}
		if left, some := s.nextDue(); !some || left > catalog.MaxTick {
			return nil
		}
		_, err := s.expireDue(ctx)
		return err
	}))
}

func (s *Service) nextDue() (left time.Duration, some bool) {
	s.config.Log.View(func(r rsm.Reader) { left, some = catalog.NextDue(r) })
	return left, some
}

func (s *Service) expire(ctx context.Context) (time.Duration, error) {
	left, some := s.nextDue()
	if !some {
		return restFor, nil
	}
	if left -= s.config.Catalog.UnloggedRunTime(); left > 0 {
		return left, nil
	}
	next, err := s.expireDue(ctx)
	return min(next, dateRecheck), err
}

// expireDue also returns how soon it should run again.
func (s *Service) expireDue(ctx context.Context) (next time.Duration, err error) {
	dated, err := s.config.Catalog.ReadClocks(ctx)
	if err != nil {
		return 0, err
	}
	dated.Action, dated.By = catalog.Action_EXPIRE, expiredBy
	state, release := s.config.Log.Snapshot()
	due, next := catalog.Due(state, min(dated.Passed[0], dated.Passed[1]))
	release()
	var mu sync.Mutex // guards next
	err = rsm.InParallel(ctx, site.CallTimeout, due, func(ctx context.Context, id vault.BackupID) error {
		refusal, err := s.config.Catalog.Drive(ctx, id, dated.CloneVT())
		if refusal != nil {
			mu.Lock()
			defer mu.Unlock()
			next = min(next, time.Duration(refusal.Wait))
		}
		return err
	})
	return next, err
}
