package policy

import (
	"slices"
	"strings"
)

// ProtectingBeside returns the policies without which a backup could be worse off under another set: those that lock,
// and those that share a source with it. Any other can only let backups expire, since a source with no policy keeps
// all. Changes that wait count too. Either set may be nil.
func (s *Set) ProtectingBeside(other *Set) *Set {
	theirs := slices.Concat(other.InForce(), other.Coming())
	protects := func(r *Rules) bool { return r.locks() || slices.ContainsFunc(theirs, r.overlaps) }
	kept := new(Set)
	for _, p := range s.GetPolicies() {
		if protects(p.GetRules()) || protects(p.GetPending().GetRules()) {
			kept.Policies = append(kept.Policies, p)
		}
	}
	return kept
}

// overlaps reports whether some source could be under both. Either may be nil.
func (r *Rules) overlaps(other *Rules) bool {
	meets := func(a, b *Rules) bool {
		return slices.ContainsFunc(a.GetSources(), func(pattern string) bool {
			return b.Covers(strings.TrimSuffix(pattern, "*"))
		})
	}
	return meets(r, other) || meets(other, r)
}
