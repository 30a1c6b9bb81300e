package twin

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A damaged backup that has been imported again is two backups of the same files (R31), and no receipt may be signed
// for one while the other restores. The erasure or redaction of the copy erases the damaged one first. That of the
// damaged one is refused, since one who clears damage away must not lose the copy by it.

// eraseSiblings sees to that. Unless it reports that the request is ready, the step is over.
func (r request) eraseSiblings(ctx context.Context, in *catalog.Intent, b *catalog.Backup) (ready bool, _ error) {
	overwrites := b.Object != nil && !b.Object.Versioned // such a copy has hidden the damaged one for good
	if in.Action != catalog.Action_ERASE || r.Overwritten || overwrites {
		return true, nil
	}
	siblings := view(r.Service, func(state rsm.Reader) []*catalog.Backup { return b.Siblings(state) })
	for _, other := range siblings {
		if other.Order > b.Order {
			return false, r.refuse(ctx, in, catalog.Refused(vault.Locked,
				"backup %s has been imported again as %s, which has its files: erase that to erase both",
				r.id, other.ID()))
		}
	}
	for _, other := range siblings {
		erasure := &catalog.Intent{Action: catalog.Action_ERASE, By: in.By}
		reply, err := r.ChangeAtHome(ctx, other.ID(), &Change{Id: other.Id, Intent: erasure, Overwritten: true})
		switch refused := vault.Kind(reply.GetRefused()); {
		case vault.KindOf(err) == vault.NotFound || refused == vault.NotFound:
		case err != nil:
			return false, r.refuseOnceImpatient(ctx, in, err)
		case refused != 0:
			return false, r.refuse(ctx, in, catalog.Refused(refused,
				"backup %s is a copy of a damaged one, which must go with it: %s", r.id, reply.Reason))
		}
	}
	return true, nil
}

// protectsOnlyDamage refuses a client's lock or hold on a damaged backup whose files are in a copy, since that could still expire.
func (r request) protectsOnlyDamage(in *catalog.Intent, b *catalog.Backup) *catalog.Refusal {
	protects := in.Action == catalog.Action_LOCK || in.Action == catalog.Action_HOLD
	if !protects || len(in.Request) == 0 {
		return nil
	}
	return view(r.Service, func(state rsm.Reader) *catalog.Refusal { return refuseIfImportedAgain(state, b) })
}

// refuseIfImportedAgain names the copy of a damaged backup, if it has one. b may be nil.
func refuseIfImportedAgain(state rsm.Reader, b *catalog.Backup) *catalog.Refusal {
	if !b.GetDamaged() {
		return nil
	}
	for _, other := range b.Siblings(state) {
		if other.Order > b.Order {
			return catalog.Refused(vault.Failed,
				"backup %s is damaged, and has been imported again as %s, which has its files: protect that one",
				b.ID(), other.ID())
		}
	}
	return nil
}
