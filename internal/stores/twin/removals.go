package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// prepareErasure has an erasure or a redaction judged by the confirmed map, and as if the source's policies had just
// been applied. Unless it reports that the request is ready, it has logged something or failed, and the step is over.
func (r request) prepareErasure(ctx context.Context, in *catalog.Intent, b *catalog.Backup) (ready bool, err error) {
	m := r.config.Peers.Map()
	if r.Caller != nil {
		if err := r.config.Admit(r.Caller.Identity()); err != nil {
			return false, r.refuse(ctx, in, catalog.Refused(vault.KindOf(err), "%v", err))
		}
	}
	if refusal, err := r.checkCopy(ctx, b, in); err != nil {
		return false, r.refuseOnceImpatient(ctx, in, err)
	} else if refusal != nil {
		return false, r.refuse(ctx, in, refusal)
	}
	if b.Object != nil {
		if ready, err := r.prepareObject(ctx, in, b); !ready {
			return false, err
		}
	}
	if leavesNoCopy(in) {
		if err := r.markBaselines(ctx, b); err != nil {
			return false, r.refuseOnceImpatient(ctx, in, err)
		}
	}
	planner, err := m.Policies.Planner()
	if err != nil || !planner.Locks(b.Source) {
		return err == nil, err
	}
	state, release := r.config.Log.Snapshot()
	orders, _ := catalog.Orders(state, planner, b.Source)
	release()
	for _, o := range orders {
		if o.Backup.ID() == r.id && o.Lock != nil {
			return false, r.lockFirst(ctx, in, o)
		}
	}
	return true, nil
}

// lockFirst sets the lock that a policy owes. The request's next step meets it.
func (r request) lockFirst(ctx context.Context, in *catalog.Intent, o catalog.Order) error {
	dated, err := r.ReadClocks(ctx)
	if err == nil {
		_, err = r.Drive(ctx, r.id, o.Intent(dated))
	}
	if err != nil {
		return r.refuseOnceImpatient(ctx, in, err)
	}
	return nil
}

// CopyGuard fails as Locked if a redacted copy is still needed.
type CopyGuard func(context.Context, *catalog.Backup) error

// GuardCopies has each erasure and expiry of a redacted copy put to a guard.
func (s *Service) GuardCopies(guard CopyGuard) { s.copyGuard.Store(&guard) }

// checkCopy returns the guard's refusal of a change, if it has one.
func (s *Service) checkCopy(ctx context.Context, b *catalog.Backup, in *catalog.Intent) (*catalog.Refusal, error) {
	guard := s.copyGuard.Load()
	if guard == nil || !leavesNoCopy(in) || b.GetReplaces() == nil || b.Object != nil {
		return nil, nil
	}
	err := (*guard)(ctx, b)
	if vault.KindOf(err) != vault.Locked {
		return nil, err
	}
	refusal := catalog.Refused(vault.Locked, "%v", err)
	refusal.Wait = int64(catalog.MaxTick)
	return refusal, nil
}

func leavesNoCopy(in *catalog.Intent) bool {
	return in.GetAction() == catalog.Action_EXPIRE || in.GetAction() == catalog.Action_ERASE && !in.Redacts
}

// cancelNeededRemovals is checkCopy and markBaselines at the twin, which may know what the home has yet to learn.
func (s *Service) cancelNeededRemovals(ctx context.Context, commands []*catalog.Command) {
	for _, command := range commands {
		decide := command.GetDecide()
		if !leavesNoCopy(decide.GetIntent()) || len(command.Id) != len(vault.BackupID{}) {
			continue
		}
		b := view(s, func(r rsm.Reader) *catalog.Backup { return catalog.GetBackup(r, vault.BackupID(command.Id)) })
		if refusal, err := s.checkCopy(ctx, b, decide.Intent); refusal != nil || err != nil || s.markUnasked(ctx, b, decide) != nil {
			decide.Cancel = true
		}
	}
}
