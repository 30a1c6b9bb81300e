package retention

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/human"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// timesPolicies reports whether this is the cell on whose run time policy changes wait.
func (s *Service) timesPolicies() bool { return s.site == 0 && s.cell == 0 }

func (s *Service) policies() *policy.Set { return s.config.Peers.Map().Policies }

func (s *Service) checkPolicyChange(from *vault.Identity, change *api.PolicyChange) error {
	if !s.timesPolicies() {
		return vault.Errorf(vault.Invalid, "policies are changed at cell 0 of the first site")
	}
	if err := catalog.CheckName("policy", change.Name); err != nil {
		return err
	}
	if change.Rules != nil {
		if err := s.checkRules(change.Rules); err != nil {
			return err
		}
	}
	old := s.policies().Named(change.Name)
	tiers := slices.Concat(change.Rules.GetTiers(), old.GetRules().GetTiers(), old.GetPending().GetRules().GetTiers())
	if slices.ContainsFunc(tiers, (*policy.Tier).Locks) && !from.Has(vault.RoleCompliance) {
		return vault.Errorf(vault.Denied, "changing a policy that locks backups needs the compliance role too: use a credential made with --role admin,compliance")
	}
	return nil
}

func (s *Service) checkRules(rules *policy.Rules) error {
	if rules.GetCritical() && s.config.Peers.Map().Level() < vault.LineLevel {
		return vault.Errorf(vault.Unavailable, `a policy can be critical only after "lockvault upgrade finish"`)
	}
	for _, tier := range rules.GetTiers() {
		if _, err := s.config.Catalog.CheckLock(catalog.LockOf(tier)); err != nil {
			return err
		}
	}
	// A preview brings the other policies too, and an earlier release may have let one have a zone of the system's.
	if slices.ContainsFunc(s.policies().Coming(), func(set *policy.Rules) bool { return set.GetZone() == rules.GetZone() }) {
		return rules.Check()
	}
	return rules.CheckNew()
}

// ChangePolicy starts the delay in which a change can be undone (R17), or undoes one.
func (s *Service) ChangePolicy(ctx context.Context, from *vault.Identity, change *api.PolicyChange) (*policy.Set, error) {
	if err := s.checkPolicyChange(from, change); err != nil {
		return nil, err
	}
	request, err := requests.For(from, change)
	if err != nil {
		return nil, err
	}
	dated, err := s.config.Catalog.ReadClocks(ctx)
	if err != nil {
		return nil, err
	}
	var pending *policy.Pending
	event := &catalog.Event{Date: dated.Date, Action: "policy", By: from.Name, Detail: fmt.Sprintf("%q: undone", change.Name)}
	if !change.Undo {
		var now *catalog.Moment
		s.config.Log.View(func(r rsm.Reader) { now = catalog.Now(r) })
		delay := s.settings().PolicyDelay
		pending = &policy.Pending{
			Rules: change.Rules, By: from.Name, NotBefore: event.Date + time.Duration(delay).Milliseconds(),
			Delay: delay, StartTicks: now.Ticks, StartRunTime: now.RunTime,
		}
		event.Detail = fmt.Sprintf("%q will become: %s", change.Name, change.Rules.Summary(human.SpanText))
	}
	request.Events = []*catalog.Event{event}
	changed, err := s.config.UpdateMap(ctx, request, func(m *site.Map) error {
		if m.Policies == nil {
			m.Policies = new(policy.Set)
		}
		if m.Policies.EditedSince(change.Revision, change.LastEdit) {
			return vault.Errorf(vault.Failed, "the policies have changed meanwhile, by another change or an earlier one whose outcome was unknown: look at them, and try again")
		}
		if !change.Undo && m.Policies.KeepsLess(change.Name, change.Rules) {
			if err := s.config.Guard.Check(ctx, keepingLess(from, request, m.Policies.Named(change.Name), change)); err != nil {
				return err
			}
		}
		m.Policies.LastEdit = rand.Uint64()
		return m.Policies.Propose(change.Name, pending)
	})
	return changed.GetPolicies(), err
}

func keepingLess(from *vault.Identity, request *requests.Request, old *policy.Policy, change *api.PolicyChange) *api.GuardedAct {
	text := fmt.Sprintf("keep less, by changing policy %q from [%s] to [%s]",
		change.Name, old.GetRules().Summary(human.SpanText), change.Rules.Summary(human.SpanText))
	return &api.GuardedAct{
		By: api.CallerOf(from), Text: text, FromOfficers: 2, ByOfficer: from.Has(vault.RoleCompliance),
		Ticket: request.Ticket, Digest: request.Digest,
	}
}
