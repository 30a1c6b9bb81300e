package twin

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// ReadClocks brings both sites' run time up to date, and returns an intent that holds only their dates
// and their pause in expiry (R13).
func (s *Service) ReadClocks(ctx context.Context) (*catalog.Intent, error) {
	here, there, err := s.probeBoth(ctx, &ProbeRequest{Tick: true})
	if err != nil {
		return nil, err
	}
	in := &catalog.Intent{Pause: max(here.ExpiryPause, there.ExpiryPause)}
	s.stamp(in, here, there)
	return in, nil
}

// OwnClocks brings this site's run time up to date, and returns its Reading's dates.
func (s *Service) OwnClocks(ctx context.Context) (date, reached int64, err error) {
	here, err := s.probe(ctx, &ProbeRequest{Tick: true})
	return here.GetDate(), here.GetReached(), err
}

// UnloggedRunTime returns the run time that has passed since this node's last tick, if it leads.
func (s *Service) UnloggedRunTime() time.Duration {
	if l := s.leading.Load(); l != nil {
		return l.ticker.unlogged()
	}
	return 0
}

// Drive carries out an expiry or a lock that no client asked for, and returns its refusal, if any.
func (s *Service) Drive(ctx context.Context, id vault.BackupID, in *catalog.Intent) (_ *catalog.Refusal, err error) {
	for range maxSteps {
		var (
			progress catalog.Progress
			refusal  *catalog.Refusal
		)
		// It has no request ID, so it takes over any other such intent for the same backup.
		s.config.Log.View(func(r rsm.Reader) {
			if progress = catalog.Advance(r, id, nil); progress.Step == catalog.StepIntend {
				refusal = catalog.Check(r, progress.Backup, in)
			}
		})
		if refusal == nil && progress.Step == catalog.StepIntend {
			if refusal, err = s.checkCopy(ctx, progress.Backup, in); err != nil {
				return nil, err
			}
			if refusal == nil && in.Action == catalog.Action_EXPIRE && in.Age == nil { // by its own retention
				if err := s.markBaselines(ctx, progress.Backup); err != nil {
					return nil, err
				}
			}
		}
		switch {
		case in.Lock != nil && progress.Backup.GetLock().GetUntil() >= in.Lock.Until:
			return nil, nil
		case in.Marks != nil && progress.Backup.GetRejudged() >= in.Marks.Rejudged:
			return nil, nil
		case refusal != nil:
		case progress.Step == catalog.StepIntend:
			in.Sequence, in.EventAtTwin = progress.Sequence, in.Marks == nil
			in.NamesKeep = in.Action == catalog.Action_EXPIRE && s.config.Peers.Map().Level() >= vault.GuardLevel
			_, err = s.propose(ctx, &catalog.Command{Id: id[:], Op: &catalog.Command_Intend{Intend: in}})
		case progress.Step == catalog.StepDecide:
			refusal, err = s.Decide(ctx, id, progress.Sequence, false)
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
