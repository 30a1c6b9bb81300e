package source

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Scope says of which paths a backup can tell that they did not exist.
type Scope struct {
	top            string
	named, leftOut map[string]bool
	patterns       *Patterns
}

// ScopeOf returns nil unless the manifest records all that its backup left out.
func ScopeOf(manifest *api.Manifest) *Scope {
	coverage := manifest.GetCoverage()
	if coverage == nil || coverage.Partial {
		return nil
	}
	s := &Scope{named: map[string]bool{}, leftOut: map[string]bool{}, patterns: &Patterns{}}
	for _, raw := range manifest.Paths {
		named := string(raw)
		if !strings.HasPrefix(named, "/") { // Windows
			named = strings.ReplaceAll(named, `\`, "/")
		}
		if len(named) < int(coverage.TopBytes) {
			return nil
		}
		s.top, s.named[strings.Trim(named[coverage.TopBytes:], "/")] = named[:coverage.TopBytes], true
	}
	for _, path := range coverage.LeftOut {
		s.leftOut[string(path)] = true
	}
	for _, text := range coverage.Exclude {
		p, ok := parsePattern(string(text))
		if !ok {
			return nil
		}
		s.patterns.list = append(s.patterns.list, p)
	}
	return s
}

// Spares reports whether the backup may lack a path, which is relative to its top, for another
// reason than that it did not exist: it is outside the named paths, or it or a folder above it
// was excluded, skipped or unreadable.
func (s *Scope) Spares(path string, folder bool) bool {
	for ; !s.leftOut[path]; folder = true {
		if s.named[path] {
			return false
		}
		if path == "" || s.patterns.excludes(s.top, path, folder) {
			break
		}
		path, _ = tree.Split(path)
	}
	return true
}

// pathList is a set of paths of bounded size. To stay so, it lets folders stand for what is in them.
type pathList struct {
	paths []string // in order, none within another
	bytes int
}

// pathOverhead is what a path takes in a message besides its bytes.
const pathOverhead = 4

// add takes paths in order.
func (l *pathList) add(path string) {
	if len(l.paths) == 0 || !tree.Within(path, l.paths[len(l.paths)-1]) {
		l.paths, l.bytes = append(l.paths, path), l.bytes+len(path)+pathOverhead
	}
}

// fit replaces the deepest paths by their folders until the list is small enough, or is only the top.
func (l *pathList) fit(bytes int) {
	depth := func(path string) int { return strings.Count(path, "/") }
	for l.bytes > bytes && len(l.paths) > 0 && l.paths[0] != "" {
		paths, deepest := l.paths, depth(slices.MaxFunc(l.paths, func(a, b string) int { return depth(a) - depth(b) }))
		for i, path := range paths {
			if depth(path) == deepest {
				paths[i], _ = tree.Split(path)
			}
		}
		l.set(paths)
	}
}

func (l *pathList) set(paths []string) {
	slices.SortFunc(paths, tree.Compare)
	*l = pathList{}
	for _, path := range paths {
		l.add(path)
	}
}
