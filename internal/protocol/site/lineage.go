package site

import (
	"cmp"
	"slices"
)

// LastOf returns the version of a life's step among some that are in order of life, or 0.
func LastOf(steps []*Step, life uint64) uint64 {
	if at, found := slices.BinarySearchFunc(steps, life, func(s *Step, life uint64) int { return cmp.Compare(s.GetLife(), life) }); found {
		return steps[at].GetVersion()
	}
	return 0
}

// Has reports whether a change has gone into the map.
func (l *Lineage) Has(step *Step) bool {
	return step.GetVersion() <= max(LastOf(l.GetMade(), step.GetLife()), l.GetForgotten())
}

// Ratified reports whether a later change has followed one of the map's. None does before both sites have logged the first.
func (l *Lineage) Ratified(step *Step) bool {
	return slices.ContainsFunc(l.GetMade(), func(made *Step) bool { return made.GetVersion() > step.GetVersion() })
}

// RatifiedEdits returns each life's last such edit.
func (l *Lineage) RatifiedEdits() (last []*Step) {
	for _, edit := range l.GetEdits() {
		switch n := len(last); {
		case !l.Ratified(edit):
		case n == 0 || last[n-1].GetLife() != edit.GetLife():
			last = append(last, edit)
		case edit.GetVersion() > last[n-1].GetVersion():
			last[n-1] = edit
		}
	}
	return last
}
