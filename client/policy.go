package client

import (
	"context"
	"iter"
	"time"

	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

type (
	// Policies is the cluster's retention policies, with the changes that are waiting.
	Policies = policy.Set
	// PolicyRules say which backups of which sources a policy keeps and locks.
	PolicyRules = policy.Rules
	// PolicyTier is the rule for daily, weekly, monthly or yearly backups.
	PolicyTier = policy.Tier
)

// PolicyEffect is what policies would do to one backup. A zero date means "not that".
type PolicyEffect struct {
	Backup *Listing
	// Expires is when it would go, or later if a lock or a hold then stands.
	Expires     time.Time
	LockedUntil time.Time
}

// Policies returns the retention policies, which the caller may change as a draft.
func (c *Client) Policies(ctx context.Context) (_ *Policies, failure error) {
	defer giveKind(&failure)
	// The cell that orders changes has the newest; any other is asked only if it is away.
	m, err := c.cluster.Settings(ctx, c.anywhere(0).Prefer(0))
	if err != nil {
		return nil, err
	}
	if m.Policies == nil {
		return new(Policies), nil
	}
	return m.Policies.CloneVT(), nil
}

// SetPolicy gives a policy new rules, or with nil removes it, after the cluster's policy delay.
// It fails if someone has changed the policies since they were seen.
func (c *Client) SetPolicy(ctx context.Context, seen *Policies, name string, rules *PolicyRules) (_ *Policies, failure error) {
	defer giveKind(&failure)
	if err := c.checkNotGlobs(ctx, rules.GetSources()...); err != nil {
		return nil, err
	}
	return c.changePolicy(ctx, seen, &api.PolicyChange{Name: name, Rules: rules})
}

// UndoPolicy withdraws a change that has not yet taken effect.
func (c *Client) UndoPolicy(ctx context.Context, seen *Policies, name string) (_ *Policies, failure error) {
	defer giveKind(&failure)
	return c.changePolicy(ctx, seen, &api.PolicyChange{Name: name, Undo: true})
}

func (c *Client) changePolicy(ctx context.Context, seen *Policies, change *api.PolicyChange) (*Policies, error) {
	change.Revision, change.LastEdit = seen.GetRevision(), seen.GetLastEdit()
	return judged(ctx, c.anywhere(0).At(0).With(twoSiteChange), mapJudge, api.ChangePolicy, change, &change.Ticket)
}

// PreviewPolicies yields what a set of policies would expire and lock, once all its changes took effect.
func (c *Client) PreviewPolicies(ctx context.Context, set *Policies) (results iter.Seq2[*PolicyEffect, error]) {
	defer giveKinds(&results)
	return c.ExplainPolicies(ctx, set, func(*Unthinned) {})
}

// Unthinned counts those of a source's backups that stay whatever its policies say.
type Unthinned = api.Unthinned

// ExplainPolicies is PreviewPolicies, and also tells of each source that has backups which the policies cannot thin.
func (c *Client) ExplainPolicies(ctx context.Context, set *Policies, tell func(*Unthinned)) (results iter.Seq2[*PolicyEffect, error]) {
	defer giveKinds(&results)
	return func(yield func(*PolicyEffect, error) bool) {
		for _, p := range set.GetPolicies() {
			if p.Pending.GetNotBefore() != 0 { // not a draft
				continue
			}
			if err := c.checkNotGlobs(ctx, p.Pending.GetRules().GetSources()...); err != nil {
				yield(nil, err)
				return
			}
		}
		m, err := c.cluster.Current(ctx)
		if err != nil {
			yield(nil, err)
			return
		}
		for _, cell := range m.OpenCells() {
			for request := (&api.PreviewRequest{Rules: set.Coming()}); ; {
				reply, err := api.PreviewPolicy.Call(ctx, c.anywhere(cell).With(remote.Query), request)
				if err != nil {
					yield(nil, err)
					return
				}
				for _, unthinned := range reply.Unthinned {
					tell(unthinned)
				}
				for _, effect := range reply.Effects {
					listing, err := listingOf(effect.Backup)
					if !yield(&PolicyEffect{listing, dateOf(effect.Expires), dateOf(effect.LockedUntil)}, err) || err != nil {
						return
					}
				}
				if request.After = reply.Next; reply.Next == "" {
					break
				}
			}
		}
	}
}
