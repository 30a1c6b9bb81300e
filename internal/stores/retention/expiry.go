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
	// shortPause is the longest pause in expiry that ExpireDue waits out, such as follows an election or a restart.
	shortPause = 10 * time.Second
)

// ExpireDue expires the backups of this home whose retention has ended (R13), or that no policy keeps (R17).
// It returns those that it had to put off.
func (s *Service) ExpireDue(ctx context.Context) (PutOff, error) {
	for began := time.Now(); ; {
		putOff, err := s.expireAll(ctx)
		if err != nil || putOff.Backups == 0 || time.Since(began)+putOff.For > shortPause {
			return putOff, err
		}
		if !pace.Sleep(ctx, max(putOff.For, leastGap)) {
			return putOff, vault.Rekind(vault.Unavailable, context.Cause(ctx))
		}
	}
}

func (s *Service) expireAll(ctx context.Context) (PutOff, error) {
	var putOff *tally
	err := vault.NoEffect(pace.Retry(ctx, site.ElectionPatience, func() error {
		putOff = new(tally)
		if err := s.config.Log.Barrier(ctx); err != nil {
			return err
		}
		if err := s.applyPolicies(ctx, new(planned), putOff); err != nil {
			return err
		}
		if left, some := s.nextDue(); !some || left > catalog.MaxTick {
			return nil
		}
		_, err := s.expireDue(ctx, putOff)
		return err
	}))
	if err != nil {
		return PutOff{}, err
	}
	// The leader's own task may have expired some just now, which the twin must not list afterwards.
	if err := s.config.Catalog.ConfirmRemovals(ctx); err != nil {
		return PutOff{}, vault.Rekind(vault.Unavailable, err)
	}
	return putOff.PutOff, nil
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
	next, err := s.expireDue(ctx, new(tally))
	return min(next, dateRecheck), err
}

// expireDue also returns how soon it should run again.
func (s *Service) expireDue(ctx context.Context, putOff *tally) (next time.Duration, err error) {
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
		putOff.note(refusal)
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
