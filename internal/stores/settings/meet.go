package settings

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// meet is merge for maps that may not have an equal say. One from under a replaced master secret adds only what
// protects data (salvage.go), and a second cluster's adds nothing (sides.go).
func meet(a, b *site.Map) *site.Map {
	switch {
	case outdates(a, b):
		return salvage(a, b)
	case outdates(b, a):
		return salvage(b, a)
	case !areTwoClusters(a, b):
		return merge(a, b)
	case prevails(a, b):
		return supplant(a, b)
	}
	return supplant(b, a)
}

// checkMet is checkSuccessor for the map that meet has made. What was raised under a replaced secret may go down again.
func checkMet(old, next *site.Map) error {
	if outdates(next, old) && bytes.Equal(next.ClusterId, old.ClusterId) {
		return next.Check()
	}
	return checkSuccessor(old, next)
}

// supplant returns kept in a form that a node or a cell takes up in place of dropped: with a higher version and
// revisions.
func supplant(kept, dropped *site.Map) *site.Map {
	passesPolicies := kept.Policies.GetRevision() > dropped.Policies.GetRevision() || samePolicies(kept, dropped)
	if kept.Version > dropped.Version && passesRevisions(kept, dropped) && passesPolicies {
		return kept
	}
	m := kept.CloneVT()
	m.Lineage, m.Version = lineageOf(m), max(kept.Version, dropped.Version)+1
	m.Change = site.Rendezvous(site.Rendezvous(kept.Change, dropped.Change), m.Version)
	raiseRevisions(m, kept, dropped)
	return m
}

// raiseRevisions has a cell that goes by either of two maps take up m's holds and policies.
func raiseRevisions(m, a, b *site.Map) {
	m.HoldsRevision = max(a.HoldsRevision, b.HoldsRevision) + 1
	if a.Policies != nil || b.Policies != nil {
		m.Policies = &policy.Set{
			Policies: m.Policies.GetPolicies(), LastEdit: m.Policies.GetLastEdit(),
			Revision: max(a.Policies.GetRevision(), b.Policies.GetRevision()) + 1,
		}
	}
}
