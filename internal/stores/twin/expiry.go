package twin

import (
	"context"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/retry"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/kv"
)

const (
	// expiredBy stands for the requester in the audit trail.
	expiredBy = "retention"
	// dateRecheck is how often backups that wait only for a date are looked at, since clocks may be put right.
	dateRecheck = 5 * time.Second
)

// ExpireDue expires the backups of this home whose retention has ended (R13), or that no policy keeps (R17).
func (s *Service) ExpireDue(ctx context.Context) error {
	return unavailable(retry.For(ctx, patience, func() error {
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
	s.config.Log.View(func(r kv.Reader) { left, some = catalog.NextDue(r) })
	return left, some
}

func (l *leader) expire(ctx context.Context) (time.Duration, error) {
	left, some := l.nextDue()
	if !some {
		return restFor, nil
	}
	if left -= l.ticker.unlogged(); left > 0 {
		return left, nil
	}
	next, err := l.expireDue(ctx)
	return min(next, dateRecheck), err
}

// expireDue also returns how soon it should run again.
func (s *Service) expireDue(ctx context.Context) (next time.Duration, err error) {
	here, there, err := s.probeBoth(ctx, &ProbeRequest{Tick: true})
	if err != nil {
		return 0, err
	}
	template := &catalog.Intent{Action: catalog.Action_EXPIRE, By: expiredBy}
	s.stamp(template, here, there)
	state, release := s.config.Log.Snapshot()
	due, next := catalog.Due(state, min(template.Passed[0], template.Passed[1]))
	release()
	var mu sync.Mutex // guards next
	err = inParallel(ctx, due, func(ctx context.Context, id vault.BackupID) error {
		refusal, err := s.drive(ctx, id, template.CloneVT())
		if refusal != nil {
			mu.Lock()
			defer mu.Unlock()
			next = min(next, time.Duration(refusal.Wait))
		}
		return err
	})
	return next, err
}

// drive carries out an expiry or a lock that no client asked for, and returns its refusal, if any.
func (s *Service) drive(ctx context.Context, id vault.BackupID, in *catalog.Intent) (_ *catalog.Refusal, err error) {
	for range maxSteps {
		var (
			progress catalog.Progress
			refusal  *catalog.Refusal
		)
		// It has no request ID, so it takes over any other such intent for the same backup.
		s.config.Log.View(func(r kv.Reader) {
			if progress = catalog.Advance(r, id, nil); progress.Step == catalog.StepIntend {
				refusal = catalog.Check(r, progress.Backup, in)
			}
		})
		switch {
		case in.Lock != nil && progress.Backup.GetLock().GetUntil() >= in.Lock.Until:
			return nil, nil
		case refusal != nil:
		case progress.Step == catalog.StepIntend:
			in.Sequence = progress.Sequence
			_, err = s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Intend{Intend: in}})
		case progress.Step == catalog.StepDecide:
			refusal, err = s.decide(ctx, id, progress.Sequence, false)
		case progress.Step == catalog.StepFinish:
			err = s.finish(ctx, id)
		case progress.Step == catalog.StepWait:
			err = vault.Errorf(vault.Busy, "another change to backup %s is under way", id)
		default:
			return nil, nil
		}
		if err != nil || refusal != nil && !refusal.Cancelled {
			return refusal, err
		}
	}
	return nil, vault.Errorf(vault.Busy, "other changes to backup %s keep getting in the way", id)
}
