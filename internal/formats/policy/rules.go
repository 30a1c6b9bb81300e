// Package policy decides which of a source's backups its retention policies keep and lock.
//
// A period's slot goes to its first whole backup and stays with it, so no later
// backup pushes a good one out (R17). The decision reads no clock and does no I/O.
package policy

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// The indexes of Rules.Tiers.
const (
	Daily = iota
	Weekly
	Monthly
	Yearly
	Tiers
)

// TierNames are the tiers as users write them.
var TierNames = [Tiers]string{"daily", "weekly", "monthly", "yearly"}

// Limits on what the cluster's map, which every client gets, may hold.
const (
	MaxPolicies = 64
	MaxPatterns = 64
	MaxKeep     = 10_000
	// maxAge keeps an age, added to any run time, within a time.Duration.
	maxAge = 200 * 365 * 24 * time.Hour
)

// Check refuses rules that cannot be followed.
func (r *Rules) Check() error {
	if _, err := r.location(); err != nil {
		return err
	}
	switch {
	case r.Within <= 0 || r.Within > int64(maxAge):
		return vault.Errorf(vault.Invalid, "a policy must keep every backup for some time, of up to 200 years")
	case len(r.Tiers) != Tiers:
		return vault.Errorf(vault.Invalid, "a policy has %d tiers, not %d", Tiers, len(r.Tiers))
	case slices.ContainsFunc(r.Tiers, func(t *Tier) bool { return t.GetKeep() > MaxKeep }):
		return vault.Errorf(vault.Invalid, "a policy keeps at most %d periods of each kind", MaxKeep)
	}
	return CheckPatterns(r.Sources)
}

// Covers reports whether the rules apply to a source.
func (r *Rules) Covers(source string) bool { return Matches(r.GetSources(), source) }

// Locks reports whether the tier locks its backups.
func (t *Tier) Locks() bool { return t.GetLockYears() != 0 || t.GetLockNanos() != 0 }

func (r *Rules) locks() bool { return slices.ContainsFunc(r.GetTiers(), (*Tier).Locks) }

// Locks reports whether a policy in force locks some backups of a source, or with no source of any.
func (s *Set) Locks(source string) bool {
	return slices.ContainsFunc(s.GetPolicies(), func(p *Policy) bool { return p.Rules.locks() && (source == "" || p.Rules.Covers(source)) })
}

// IsCritical reports whether a policy in force calls a source critical.
func (s *Set) IsCritical(source string) bool {
	return slices.ContainsFunc(s.GetPolicies(), func(p *Policy) bool { return p.Rules.GetCritical() && p.Rules.Covers(source) })
}

// Summary describes the rules in one line.
func (r *Rules) Summary(span func(years uint32, rest time.Duration) string) string {
	if r == nil {
		return "none"
	}
	text := fmt.Sprintf("%s: keep all for %s", strings.Join(r.Sources, ", "), span(0, time.Duration(r.Within)))
	for i, tier := range r.Tiers[:min(len(r.Tiers), Tiers)] {
		if tier.GetKeep() > 0 {
			text += fmt.Sprintf(", %d %s", tier.Keep, TierNames[i])
		}
		if tier.Locks() {
			text += fmt.Sprintf(", lock %s for %s", TierNames[i], span(tier.LockYears, time.Duration(tier.LockNanos)))
		}
	}
	if r.Critical {
		text += ", critical"
	}
	return text + " (" + r.Zone + ")"
}

// KeepAll has a policy, which may be nil, keep every backup of its sources for as long as any can, also after a waiting change.
func (p *Policy) KeepAll() {
	for _, rules := range []*Rules{p.GetRules(), p.GetPending().GetRules()} {
		if rules != nil {
			rules.Within = int64(maxAge)
		}
	}
}

// Named returns the policy with the name, or nil.
func (s *Set) Named(name string) *Policy {
	for _, p := range s.GetPolicies() {
		if p.Name == name {
			return p
		}
	}
	return nil
}

// InForce returns the rules that apply now.
func (s *Set) InForce() (all []*Rules) {
	for _, p := range s.GetPolicies() {
		if p.Rules != nil {
			all = append(all, p.Rules)
		}
	}
	return all
}

// Waiting reports whether any change has yet to take effect.
func (s *Set) Waiting() bool {
	return slices.ContainsFunc(s.GetPolicies(), func(p *Policy) bool { return p.Pending != nil })
}

// Coming returns the rules that will apply once every pending change has taken effect.
func (s *Set) Coming() []*Rules {
	after := s.CloneVT()
	for _, p := range s.GetPolicies() {
		after.Activate(p.Name)
	}
	return after.InForce()
}

// Propose makes a change pending, in place of any other to the same policy. nil withdraws it.
func (s *Set) Propose(name string, change *Pending) error {
	p := s.Named(name)
	switch {
	case change == nil && p.GetPending() == nil:
		return vault.Errorf(vault.NotFound, "no change to a policy named %q is waiting", name)
	case p == nil && change.Rules == nil:
		return vault.Errorf(vault.NotFound, "no policy is named %q", name)
	case p == nil && len(s.Policies) >= MaxPolicies:
		return vault.Errorf(vault.Failed, "there are already %d policies, which is the limit", MaxPolicies)
	case p == nil:
		p = &Policy{Name: name}
		s.Policies = append(s.Policies, p)
	}
	p.Pending = change
	s.changed()
	return nil
}

// Activate puts a policy's pending change in force.
func (s *Set) Activate(name string) {
	if p := s.Named(name); p.GetPending() != nil {
		p.Rules, p.Pending = p.Pending.Rules, nil
		s.changed()
	}
}

// EditedSince reports whether a person has changed the policies since they had this revision and last edit.
// The revision also rises when a waiting change takes effect and when cells restart, so it decides only for
// policies and clients of an earlier release, which name no edit.
func (s *Set) EditedSince(revision, lastEdit uint64) bool {
	if lastEdit == 0 {
		return revision != s.GetRevision()
	}
	return lastEdit != s.GetLastEdit()
}

func (s *Set) changed() {
	s.Revision++
	s.Policies = slices.DeleteFunc(s.Policies, func(p *Policy) bool { return p.Rules == nil && p.GetPending().GetRules() == nil })
}
