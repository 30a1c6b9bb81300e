package settings

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lockvault/lockvault/internal/protocol/site"
)

// Versions are used again after a log has gone back, so they cannot say which of two maps has the other's changes.
// Within one life of a log they can. A lineage therefore holds the last version of each life (R16).

// The parts of a map that are merged one by one. Revocations need no part, since they are only added.
const (
	shapePart uint32 = iota + 1
	holdsPart
	// policiesPart is one, since what a policy lets expire depends on the others.
	policiesPart
)

const maxLives = 1024

func lineageOf(m *site.Map) *site.Lineage {
	if m.GetLineage() == nil {
		return &site.Lineage{Inherited: m.GetVersion()}
	}
	return m.Lineage
}

// outline is all of a map's lineage that covers needs.
func outline(m *site.Map) *site.Lineage {
	l := lineageOf(m)
	return &site.Lineage{Inherited: l.Inherited, Made: l.Made, Voided: l.Voided, Forgotten: l.Forgotten}
}

func compareSteps(a, b *site.Step) int {
	return cmp.Or(cmp.Compare(a.GetLife(), b.GetLife()), cmp.Compare(a.GetPart(), b.GetPart()))
}

// unite keeps the later step of each life and part.
func unite(a []*site.Step, b ...*site.Step) []*site.Step {
	all := slices.Concat(a, b)
	slices.SortFunc(all, func(a, b *site.Step) int {
		return cmp.Or(compareSteps(a, b), cmp.Compare(b.GetVersion(), a.GetVersion()))
	})
	return slices.CompactFunc(all, func(a, b *site.Step) bool { return compareSteps(a, b) == 0 })
}

func uniteLineages(a, b *site.Lineage) *site.Lineage {
	return &site.Lineage{
		Inherited: max(a.Inherited, b.Inherited), Forgotten: max(a.Forgotten, b.Forgotten),
		Made: unite(a.Made, b.Made...), Voided: unite(a.Voided, b.Voided...), Edits: unite(a.Edits, b.Edits...),
	}
}

// knows reports whether a change has gone into a map, or is void in it.
func knows(l *site.Lineage, step *site.Step) bool {
	return l.Has(step) || step.GetVersion() <= site.LastOf(l.GetVoided(), step.GetLife())
}

// covers reports whether a map has nothing to gain from another.
func covers(l, other *site.Lineage) bool {
	unknown := func(step *site.Step) bool { return !knows(l, step) }
	return l.GetInherited() >= other.GetInherited() && !slices.ContainsFunc(other.GetMade(), unknown) && !slices.ContainsFunc(other.GetVoided(), unknown)
}

// edited reports whether a map has a change to a part that another lacks.
func edited(l, other *site.Lineage, part uint32) bool {
	return l.Inherited > other.Inherited || slices.ContainsFunc(l.Edits, func(e *site.Step) bool { return e.GetPart() == part && !other.Has(e) })
}

// RatifiedHolds returns the last edits to a map's holds on sources, if both sites have had them.
func RatifiedHolds(m *site.Map) []*site.Step {
	l := lineageOf(m)
	return slices.DeleteFunc(slices.Clone(l.Edits), func(e *site.Step) bool { return e.GetPart() != holdsPart || !l.Ratified(e) })
}

// latest returns the change with the highest version, or nil.
func latest(steps []*site.Step) (last *site.Step) {
	for _, step := range steps {
		if step.GetVersion() > last.GetVersion() {
			last = step
		}
	}
	return last
}

// follow makes next, an edited copy of base, the change of a life that has that version. The lost changes become void.
func follow(base, next *site.Map, step *site.Step, lost []*site.Step) {
	l := lineageOf(base).CloneVT()
	l.Provisional = false
	for _, part := range partsChanged(base, next) {
		l.Edits = slices.DeleteFunc(l.Edits, func(e *site.Step) bool { return e.GetPart() == part })
		l.Edits = append(l.Edits, &site.Step{Life: step.Life, Version: step.Version, Part: part})
	}
	l.Made, l.Voided, l.Edits = unite(l.Made, step), unite(l.Voided, lost...), unite(l.Edits)
	for len(l.Made) > maxLives {
		l.Forgotten = slices.MinFunc(l.Made, func(a, b *site.Step) int { return cmp.Compare(a.Version, b.Version) }).Version
		old := func(step *site.Step) bool { return step.Version <= l.Forgotten }
		l.Made, l.Voided, l.Edits = slices.DeleteFunc(l.Made, old), slices.DeleteFunc(l.Voided, old), slices.DeleteFunc(l.Edits, old)
	}
	next.Version, next.Lineage = step.Version, l
}

func partsChanged(a, b *site.Map) (parts []uint32) {
	if !proto.Equal(shapeOf(a), shapeOf(b)) {
		parts = append(parts, shapePart)
	}
	if !sameHolds(a, b) {
		parts = append(parts, holdsPart)
	}
	if !samePolicies(a, b) {
		parts = append(parts, policiesPart)
	}
	return parts
}
