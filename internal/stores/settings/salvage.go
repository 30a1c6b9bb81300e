package settings

import (
	"slices"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// A map that was changed under a replaced master secret may be a thief's. It may as well be the hospital's own, if both
// sites have gone back to images from before the rotation, and nothing tells the two apart. So whatever in it protects
// or locates data stands, and only what could destroy or admit is void (R32).

// salvage returns the map that takes the place of both. It has only current's nodes, since its secret does not admit
// any others. A node therefore refuses an outdated map that has more: see checkNodes.
func salvage(current, outdated *site.Map) *site.Map {
	ours, theirs := lineageOf(current), lineageOf(outdated).CloneVT()
	if covers(ours, theirs) {
		return supplant(current, outdated)
	}
	m, other := current.CloneVT(), outdated.CloneVT()
	advance(m, other)
	if edited(theirs, ours, holdsPart) {
		setHolds(m, slices.Concat(holdLists(m), holdLists(other)))
	}
	if edited(theirs, ours, policiesPart) {
		other.Policies = other.Policies.ProtectingBeside(m.Policies)
		if !samePolicies(m, other) {
			m.Policies = parted{m, other}.policiesOfBoth()
		}
	}

	// An edit that has left no trace must not compete with a later one.
	changed := partsChanged(current, m)
	theirs.Edits = slices.DeleteFunc(theirs.Edits, func(e *site.Step) bool {
		return !slices.Contains(changed, e.GetPart())
	})
	m.Lineage = uniteLineages(ours, theirs)
	m.Version, m.Change = max(current.Version, outdated.Version)+1, site.Rendezvous(current.Change, outdated.Change)
	raiseRevisions(m, current, outdated)
	return m
}

// losesShape reports whether salvage would pass over a change to the shape of either map.
func losesShape(a, b *site.Map) bool {
	if outdates(b, a) {
		a, b = b, a
	}
	return outdates(a, b) && edited(lineageOf(b), lineageOf(a), shapePart)
}
