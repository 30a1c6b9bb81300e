package cases

import (
	"path"
	"slices"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A case on /srv/patients/4471/scan cannot ask for a ruling on every other patient's scan. But /srv/discharged/4471 lies
// just so beside /srv/patients/4471, and is the same person's. What tells the two apart is which name stands for the
// person: the folder's, or the last one. Where the names do not show that, the path is a lookalike.

// kinship says what a path with the same last name as one of a case's is to that.
type kinship int

const (
	// namesake is a lookalike.
	namesake kinship = iota
	// stranger lies in another person's numbered folder.
	stranger
	// neighbour is a lookalike unless there are over maxNeighbours, which shows that everybody has that name.
	neighbour
)

const (
	maxNeighbours = 64
	// minNumberDigits keeps "ward3" and "disk12" from passing for a person's number.
	minNumberDigits = 3
)

var (
	number = lazyregexp.New(`\d+`)
	date   = lazyregexp.New(`(^|\D)(19|20)\d\d([01]\d([0-3]\d\d*)?)?(\D|$)`)
)

// kinshipOf takes an entry, and the folded path of the case whose last name it has.
func (s *lookalikeSearch) kinshipOf(e *tree.Entry, of string) kinship {
	l := s.Layout
	if !path.IsAbs(of) {
		if l.Named == nil { // a source's streams and objects lie in one root, which has no name
			l.Named, l.Top = []string{namelessTop}, namelessTop
		}
		of = l.Fold(l.Name(of))
	}
	name := l.Fold(l.Name(e.Path))
	above, abovePath := path.Dir(path.Dir(name)), path.Dir(path.Dir(of))
	inRoot := slices.ContainsFunc(l.Named, func(root string) bool { return l.Within(above[1:], root) })
	// As /srv/patients/4472/scan, or the file /snap/patients/4472/scan.
	isBeside := above == abovePath || e.Kind != tree.Dir && sharedEnd(above, abovePath) > 0
	if !inRoot || !isBeside || sharedEnd(of, name) > 1 {
		return namesake
	}
	return kinshipByNames(path.Base(path.Dir(of)), path.Base(path.Dir(name)), path.Base(of))
}

// kinshipByNames takes the names of two folders that lie side by side, and a name that both hold.
func kinshipByNames(folder, other, last string) kinship {
	inFolders := min(numberDigits(folder), numberDigits(other))
	switch {
	case date().MatchString(folder) && date().MatchString(other), numberDigits(last) > inFolders:
		return namesake
	case numberDigits(last) < inFolders:
		return stranger
	}
	return neighbour
}

// numberDigits returns the length of the longest number in a name that may be a person's, or 0.
func numberDigits(name string) (most int) {
	for _, digits := range number().FindAllString(name, -1) {
		if len(digits) >= minNumberDigits {
			most = max(most, len(digits))
		}
	}
	return most
}
