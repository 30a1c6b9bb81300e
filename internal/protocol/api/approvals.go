package api

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	// ApprovalLife is how long a request waits for an officer, and then how long the approval lasts.
	ApprovalLife = 7 * 24 * time.Hour
	// MaxPlannedErasures bounds an ErasurePlan.
	MaxPlannedErasures = 50_000
)

const staff = vault.RoleCompliance | vault.RoleAuditor | vault.RoleAdmin

// The calls about approvals, which cell 0 answers (R29).
var (
	ListApprovals = wire.NewMethod[Empty, ApprovalList]("approval.list", staff, wire.Ordinary)
	GrantApproval = wire.NewMethod[GrantApprovalRequest, Approval]("approval.grant", vault.RoleCompliance, wire.Ordinary)
	// PlanErasures erases nothing, and may be repeated.
	PlanErasures = wire.NewMethod[ErasurePlan, Empty]("approval.erasures", vault.RoleCompliance, wire.Ordinary)
)

// Guard returns nil if an act may go ahead. It fails as Denied if the act must wait for an officer.
type Guard func(context.Context, *GuardedAct) error

// Check asks the guard. A nil guard allows everything.
func (g Guard) Check(ctx context.Context, act *GuardedAct) error {
	if g == nil || act.By.GetActsAlone() {
		return nil
	}
	return g(ctx, act)
}

// CheckRelease is Check for the release of some holds from what they are on. Each that another has placed needs its own approval.
// revision must change with each release, so that an approval serves for no later hold that looks the same.
func (g Guard) CheckRelease(ctx context.Context, by *Caller, holds []*Hold, on, revision string) error {
	for _, hold := range holds {
		if hold.PlacedBy == by.GetName() {
			continue
		}
		placed := time.UnixMilli(hold.Placed).UTC().Format(time.RFC3339Nano)
		text := fmt.Sprintf("release the hold %q on %s, which %q placed at %s", hold.Name, on, hold.PlacedBy, placed)
		if err := g.Check(ctx, &GuardedAct{By: by, Text: text, FromOfficers: 2, ByOfficer: true, Digest: []byte(revision)}); err != nil {
			return err
		}
	}
	return nil
}

// Ends returns the date at which a request stops waiting, or its approval lapses.
func (a *Approval) Ends() int64 { return cmp.Or(a.Granted, a.Asked) + ApprovalLife.Milliseconds() }
