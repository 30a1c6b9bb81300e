package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// prepareErasure has an erasure or a redaction judged by the current map, and as if the source's policies had just been applied.
// Unless it reports that the request is ready, it has logged something or failed, and the step is over.
func (r request) prepareErasure(ctx context.Context, in *catalog.Intent, b *catalog.Backup) (ready bool, err error) {
	if err := r.config.ConfirmForRemoval(ctx); err != nil {
		return false, r.refuseOnceImpatient(ctx, in, err)
	}
	m := r.config.Peers.Map()
	if r.Caller != nil {
		if err := r.config.Admit(r.Caller.Identity()); err != nil {
			return false, r.refuse(ctx, in, catalog.Refused(vault.KindOf(err), "%v", err))
		}
	}
	if b.Object != nil {
		if ready, err := r.prepareObject(ctx, in, b); !ready {
			return false, err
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
