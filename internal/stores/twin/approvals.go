package twin

import (
	"context"
	"fmt"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// askGuard returns nil unless an officer's erasure or release must wait for a second person (R29).
// It comes after the home's other checks, so that nobody is asked to approve what would be refused.
func (r request) askGuard(ctx context.Context, in *catalog.Intent, b *catalog.Backup) error {
	if !r.ByOfficer {
		return nil
	}
	of := fmt.Sprintf(" of %q", b.Source)
	if in.Action == catalog.Action_ERASE {
		act := &api.GuardedAct{By: r.Caller, Text: of, FromOfficers: 2, ByOfficer: true, Erases: [][]byte{r.Id}}
		return r.config.Guard.Check(ctx, act)
	}
	ending := view(r.Service, func(state rsm.Reader) []*api.Hold { return catalog.ReleasedBy(state, b, in) })
	return r.config.Guard.CheckRelease(ctx, r.Caller, ending, "backup "+r.id.String()+of, fmt.Sprint(b.Released))
}

func (r request) refuseUnapproved(ctx context.Context, in *catalog.Intent, cause error) error {
	if vault.Transient(cause) {
		return r.refuseOnceImpatient(ctx, in, cause)
	}
	return r.refuse(ctx, in, catalog.Refused(vault.KindOf(cause), "%v", cause))
}
