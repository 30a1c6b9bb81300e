package tree

import (
	"errors"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Spellings returns a path in each way that the tree spells it. An accent may be part of its letter or follow it,
// and with anyCase capital and small letters count as the same.
// Where the tree has only some folders on the way, those are respelled and the other names stay as given.
func (r *Reader) Spellings(path string, anyCase bool) ([]string, error) {
	if !anyCase && !strings.ContainsFunc(path, func(letter rune) bool { return letter >= utf8.RuneSelf }) {
		return []string{path}, nil
	}
	var spelled []string
	folders := []string{""}
	for rest := path; rest != "" && len(folders) > 0; {
		name, below, _ := strings.Cut(rest, "/")
		var deeper []string
		for _, folder := range folders {
			found, err := r.namesakes(folder, name, anyCase)
			if err != nil {
				return nil, err
			}
			if found == nil {
				spelled = append(spelled, Join(folder, rest))
			}
			deeper = append(deeper, found...)
		}
		folders, rest = deeper, below
	}
	return append(spelled, folders...), nil
}

// namesakes returns the paths of a folder's entries that differ from a name only in their spelling.
// It goes letter by letter, so that it need not read all of a large folder.
func (r *Reader) namesakes(folder, name string, anyCase bool) ([]string, error) {
	starts := []string{Join(folder, "")}
	for name != "" && len(starts) > 0 {
		size := max(norm.NFC.NextBoundaryInString(name, true), 1)
		letters := formsOf(name[:size], anyCase)
		name = name[size:]
		var longer []string
		for _, start := range starts {
			for _, letter := range letters {
				next, err := r.firstFrom(start + letter)
				if err != nil {
					return nil, err
				}
				if next == start+letter || name != "" && strings.HasPrefix(next, start+letter) {
					longer = append(longer, start+letter)
				}
			}
		}
		starts = longer
	}
	return starts, nil
}

// formsOf returns each way to store a letter with its accents.
func formsOf(letter string, anyCase bool) (forms []string) {
	forms = []string{letter, norm.NFC.String(letter), norm.NFD.String(letter)}
	if anyCase {
		for _, form := range slices.Clone(forms) {
			_, size := utf8.DecodeRuneInString(form)
			for _, base := range casesOf(form[:size]) {
				forms = append(forms, base+form[size:])
			}
		}
	}
	slices.Sort(forms)
	return slices.Compact(forms)
}

// casesOf returns a letter in each of its cases. A byte that is not UTF-8 has only one.
func casesOf(letter string) []string {
	cases := []string{letter}
	given, _ := utf8.DecodeRuneInString(letter)
	for other := unicode.SimpleFold(given); other != given; other = unicode.SimpleFold(other) {
		if unicode.ToUpper(other) == unicode.ToUpper(given) {
			cases = append(cases, string(other))
		}
	}
	return cases
}

// firstFrom returns the first path that is not before a position, or "" if there is none.
func (r *Reader) firstFrom(position string) (string, error) {
	_ = r.Seek(position) // Next repeats its error
	entry, err := r.Next()
	if errors.Is(err, io.EOF) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	return entry.Path, nil
}
