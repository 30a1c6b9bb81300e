package retention

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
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
	err := vault.NoEffect(pace.Retry(ctx, site.ElectionPatience, func() error {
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
	if err != nil {
		return err
	}
	// The leader's own task may have expired some just now, which the twin must not list afterwards.
	if err := s.config.Catalog.ConfirmRemovals(ctx); err != nil {
		return vault.Rekind(vault.Unavailable, err)
	}
	return nil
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
	dated.By = expiredBy
	set := s.policies()
	planner, err := set.Planner()
	if err != nil {
		return 0, err
	}
	state, release := s.config.Log.Snapshot()
	due, next := catalog.Due(state, min(dated.Passed[0], dated.Passed[1]))
	orders := ordersForDue(state, planner, due)
	release()
	var mu sync.Mutex // guards next
	err = s.drive(ctx, set, dated, orders, func(_ catalog.Order, refusal *catalog.Refusal) {
		mu.Lock()
		defer mu.Unlock()
		next = min(next, time.Duration(refusal.Wait))
	})
	return next, err
}

// ordersForDue has each backup expire, unless a policy has yet to lock it.
func ordersForDue(r rsm.Reader, planner *policy.Planner, due []vault.BackupID) (orders []catalog.Order) {
	planned, wanted := map[string]bool{}, map[vault.BackupID]catalog.Order{}
	for _, id := range due {
		b := catalog.GetBackup(r, id)
		locks := planner.Locks(b.Source)
		if locks && !planned[b.Source] {
			planned[b.Source] = true
			all, _ := catalog.Orders(r, planner, b.Source)
			for _, o := range all {
				wanted[o.Backup.ID()] = o
			}
		}
		if o := wanted[id]; o.Lock != nil || !o.Spared && (!locks || !b.Unconfirmed) {
			orders = append(orders, catalog.Order{Backup: b, Lock: o.Lock})
		}
	}
	return orders
}
