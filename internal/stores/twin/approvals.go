package twin

import (
	"context"
	"fmt"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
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
	holds := slices.Clone(b.Holds)
	for _, lone := range r.endedLoneHolds(b) {
		if lone.Hold.PlacedBy != r.Caller.GetName() { // each site may have taken one of that name, and all of them end
			holds = append(holds, lone.Hold)
		}
	}
	for _, hold := range holds {
		if in.Action == catalog.Action_RELEASE && hold.Name == in.Hold.GetName() {
			return r.config.Guard.CheckRelease(ctx, r.Caller, hold, "backup "+r.id.String()+of, fmt.Sprint(b.Released))
		}
	}
	return nil
}

func (r request) refuseUnapproved(ctx context.Context, in *catalog.Intent, cause error) error {
	if vault.Transient(cause) {
		return r.refuseOnceImpatient(ctx, in, cause)
	}
	return r.refuse(ctx, in, catalog.Refused(vault.KindOf(cause), "%v", cause))
}
