package cases

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/lockvault/lockvault/internal/base/lazyregexp"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A case on /srv/patients/4471/scan cannot ask for a ruling on every other patient's scan. But /srv/discharged/4471 lies
// just so beside /srv/patients/4471, and is the same person's. What tells the two apart is which name stands for the
// person: the folder's, or the last one. Where the names do not show that, the path is a lookalike.

// kinship says what a path with the same last name as one of a case's is to that.
type kinship struct {
	degree degree
	// shared has the numbers that the names of both folders have, as "4471" and "4471-old" do. With any, the path is
	// a lookalike whatever its degree, unless over maxNeighbours folders have them, as those of one ward may.
	shared string
}

type degree int

const (
	// namesake is a lookalike.
	namesake degree = iota
	// stranger lies in another person's numbered folder.
	stranger
	// neighbour is a lookalike unless there are over maxNeighbours, which shows that everybody has that name.
	neighbour
	// edition lies in a folder that seems to be no person's, such as a day's export. However many there are, they are
	// lookalikes, unless the neighbours show that everybody has that name: patient 2024 only looks like a year.
	edition
)

const (
	maxNeighbours = 64
	// minNumberDigits keeps "ward3" and "disk12" from passing for a person's number.
	minNumberDigits = 3
)

var (
	number = lazyregexp.New(`\d+`)
	// date matches a year, with any month, day and time. Its groups are the characters on either side.
	date = lazyregexp.New(`(^|\D)(?:19|20)\d\d` +
		`(?:(?:0[1-9]|1[0-2])(?:[0-3]\d` + timeOfDay + `)?|[-_.][01]\d[-_.][0-3]\d` + timeOfDay + `)?(\D|$)`)
)

// timeOfDay may have a fraction of a second and a zone.
const timeOfDay = `(?:\D?[0-2]\d(?:\D?[0-5]\d){0,2}\d*` +
	`(?:[.,]\d+)?(?: ?(?:[zZ]|[+-][01]\d:?(?:00|30|45)))?)?`

// numbering holds the numbers in a name that may be a person's.
type numbering struct {
	// numbers lack their leading zeros, and end in a space.
	// They are parts of a date only if the name has no others, and it is then dated.
	numbers []string
	dated   bool
	digits  int // of the longest
	// bare says that the name has only digits. The number in any other, as in "ward101", may be a place's or a time's.
	bare bool
}

func numberingOf(name string) numbering {
	n := numbersIn(date().ReplaceAllString(name, "$1 $2"))
	if n.digits == 0 {
		n = numbersIn(name)
		n.dated = n.digits > 0
	}
	n.bare = strings.TrimFunc(name, unicode.IsDigit) == ""
	return n
}

func numbersIn(text string) (n numbering) {
	for _, digits := range number().FindAllString(text, -1) {
		if len(digits) >= minNumberDigits {
			n.numbers, n.digits = append(n.numbers, strings.TrimLeft(digits, "0")+" "), max(n.digits, len(digits))
		}
	}
	return n
}

func (n numbering) isPersonal() bool { return n.digits > 0 && !n.dated }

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
		return kinship{degree: namesake}
	}
	inLastName := func(name string) numbering { return s.finder.numbering(path.Base(name)) }
	return kinshipByNames(inLastName(path.Dir(of)), inLastName(path.Dir(name)), inLastName(of))
}

// kinshipByNames takes the names of two folders that lie side by side, and a name that both hold.
func kinshipByNames(folder, other, last numbering) kinship {
	k := kinship{degree: neighbour}
	for _, n := range folder.numbers {
		if slices.Contains(other.numbers, n) {
			k.shared += n
		}
	}
	switch {
	case folder.isPersonal() && folder.bare && last.digits < min(folder.digits, other.digits):
		k.degree = stranger
	case folder.dated && other.dated, last.isPersonal() && !folder.isPersonal() && !other.isPersonal():
		k.degree = edition
	}
	return k
}

// kindred gathers the paths that have the last name of one of a case's, by their kinship. A path that shares a number
// is there twice: under its degree, and under that number.
type kindred map[kinship][]string

func (all kindred) add(k kinship, name string) {
	limit := maxNeighbours
	if k.degree == namesake || k.degree == edition {
		limit = maxLinks
	}
	if group := (kinship{degree: k.degree}); k.degree != stranger && len(all[group]) <= limit {
		all[group] = append(all[group], name)
	}
	if group := (kinship{neighbour, k.shared}); k.shared != "" && len(all[group]) <= maxNeighbours {
		all[group] = append(all[group], name)
	}
}

// lookalikes returns those that are not everybody's.
func (all kindred) lookalikes() (names []string) {
	isCommon := len(all[kinship{degree: neighbour}]) > maxNeighbours
	for k, group := range all {
		if k.degree == namesake || k.degree == edition && !isCommon || k.degree == neighbour && len(group) <= maxNeighbours {
			names = append(names, group...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

var errTooManyNamesakes = vault.Errorf(vault.Failed,
	"it holds over %d paths that end like the case's, which is more than a case can rule on", maxLinks)
