package policy

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
)

// KeepsLess reports whether giving a policy new rules, or with nil removing it, could let a backup expire sooner or be
// locked for less (R29). A source that no policy covers keeps everything, so its first policy keeps less.
//
// Other policies can make up for it, but only those with no change waiting, since that may be undone or take effect.
func (s *Set) KeepsLess(name string, rules *Rules) bool {
	old := s.Named(name)
	if old.GetPending() != nil && proto.Equal(old.Pending.Rules, rules) {
		return false
	}
	patterns := slices.Concat(old.GetRules().GetSources(), rules.GetSources())
	var settled, unsettled []*Rules
	for _, p := range s.GetPolicies() {
		patterns = slices.Concat(patterns, p.Rules.GetSources(), p.Pending.GetRules().GetSources())
		switch {
		case p == old:
		case p.Pending == nil:
			settled = append(settled, p.Rules)
		default:
			unsettled = append(unsettled, p.Rules, p.Pending.Rules)
		}
	}
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		source := strings.Replace(pattern, "*", "\x00", 1) // it stands for those that no narrower pattern matches
		before, after := old.GetRules(), covering(source, append(slices.Clip(settled), rules))
		switch {
		case !before.Covers(source):
			return rules.Covers(source) && len(after) == 1
		case len(after) == 0:
			return before.locks() || len(covering(source, unsettled)) > 0
		}
		return !slices.ContainsFunc(after, func(r *Rules) bool { return r.keepsAllOf(before) })
	})
}

func covering(source string, all []*Rules) []*Rules {
	return slices.DeleteFunc(slices.Clone(all), func(r *Rules) bool { return !r.Covers(source) })
}

func (r *Rules) keepsAllOf(other *Rules) bool {
	for unit, theirs := range other.Tiers {
		if theirs.GetKeep() == 0 && !theirs.Locks() {
			continue
		}
		ours := r.Tiers[unit]
		if r.Zone != other.Zone || ours.GetKeep() < theirs.GetKeep() || !ours.locksAsLongAs(theirs) {
			return false
		}
	}
	return r.Within >= other.Within
}

// locksAsLongAs holds whichever years have a leap day.
func (t *Tier) locksAsLongAs(other *Tier) bool {
	years, year := int64(t.GetLockYears())-int64(other.GetLockYears()), 365*day
	if years < 0 {
		year += day
	}
	return years*int64(year)+t.GetLockNanos()-other.GetLockNanos() >= 0
}
