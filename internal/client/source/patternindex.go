package source

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// patternIndex files patterns under the paths that they start with. An exclude has a reading for each symlink that it
// passes through, and to try thousands on every path would take the square of the time.
type patternIndex struct {
	list []pattern
	// under has places in list. Those with the key "" may match any path, and anywhere has a copy of them.
	under    map[string][]int
	anywhere Patterns
}

func (ix *patternIndex) add(p pattern) {
	if ix.under == nil {
		ix.under = map[string][]int{}
	}
	start := p.start()
	ix.list, ix.under[start] = append(ix.list, p), append(ix.under[start], len(ix.list))
	if start != "" && !tree.Within(p.glob, start) { // a pattern also matches its own text, backslashes and all
		ix.under[p.glob] = append(ix.under[p.glob], len(ix.list)-1)
	}
	if start == "" {
		ix.anywhere.list = append(ix.anywhere.list, p)
	}
}

// start returns a path that all of a pattern's matches lie at or under.
func (p *pattern) start() string {
	if p.subject != ofPath {
		return ""
	}
	for glob := p.glob; ; glob, _ = tree.Split(glob) {
		if text, ok := literal(glob); ok && !strings.HasSuffix(glob, `\`) {
			return text
		}
	}
}

// near returns, in order, the patterns that may match a path or a folder above it, and their places in list.
func (ix *patternIndex) near(path string) (Patterns, []int) {
	var places []int
	for ; path != "" && len(ix.anywhere.list) < len(ix.list); path, _ = tree.Split(path) {
		places = append(places, ix.under[path]...)
	}
	if places == nil {
		return ix.anywhere, ix.under[""]
	}
	places = append(places, ix.under[""]...)
	slices.Sort(places)
	patterns := make([]pattern, len(places))
	for i, place := range places {
		patterns[i] = ix.list[place]
	}
	return Patterns{patterns}, places
}

// excluded returns the path, or the folder above it, that the patterns leave out. It is "" if there is none.
func (ix *patternIndex) excluded(top, path string, isFolder bool) string {
	patterns, _ := ix.near(path)
	for ; path != "" && !patterns.excludes(top, path, isFolder); isFolder = true {
		path, _ = tree.Split(path)
	}
	return path
}
