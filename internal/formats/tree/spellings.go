package tree

import (
	"errors"
	"io"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Spellings returns a path in each way that the tree spells it, if capital and small letters count as the same.
// Where the tree has only some folders on the way, those are respelled and the other names stay as given.
func (r *Reader) Spellings(path string) ([]string, error) {
	var spelled []string
	folders := []string{""}
	for rest := path; rest != "" && len(folders) > 0; {
		name, below, _ := strings.Cut(rest, "/")
		var deeper []string
		for _, folder := range folders {
			found, err := r.namesakes(folder, name)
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

// namesakes returns the paths of a folder's entries that differ from a name only in case.
// It goes letter by letter, so that it need not read all of a large folder.
func (r *Reader) namesakes(folder, name string) ([]string, error) {
	starts := []string{Join(folder, "")}
	for name != "" && len(starts) > 0 {
		_, size := utf8.DecodeRuneInString(name)
		letters := casesOf(name[:size])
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
