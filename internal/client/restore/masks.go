package restore

import (
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// maskFinder takes a tree's entries in order, and finds the folders that a sandbox may have laid over the real ones: the top of
// a mount that held nothing but other mounts, and the folders that led to those. It passes over a mount that is still there.
type maskFinder struct {
	open  []openMount // the innermost last
	found map[string]bool
}

type openMount struct {
	path    string
	folders []string // nil once it is known to be no mask
	leaf    string   // the last of those, while nothing has been seen in it
}

// add takes an entry, whether a mount began at it, and what stands at its path now.
func (f *maskFinder) add(e *tree.Entry, covered bool, now twin) {
	for len(f.open) > 0 && !tree.Within(e.Path, f.open[len(f.open)-1].path) {
		f.leave()
	}
	if len(f.open) > 0 {
		f.open[len(f.open)-1].add(e, covered)
	}
	if covered && e.Kind == tree.Dir {
		m := openMount{path: strings.Clone(e.Path)}
		if same := now.err == nil && now.mounted && now.inode == e.Inode; !same {
			m.folders = []string{m.path}
		}
		f.open = append(f.open, m)
	}
}

func (m *openMount) add(e *tree.Entry, covered bool) {
	switch {
	case m.folders == nil:
	case m.leaf != "" && !tree.Within(e.Path, m.leaf), !covered && e.Kind != tree.Dir:
		m.folders = nil
	case covered || e.Path == tree.Join(m.path, lostAndFound):
		m.leaf = ""
	default:
		m.leaf = strings.Clone(e.Path)
		m.folders = append(m.folders, m.leaf)
	}
}

func (f *maskFinder) leave() {
	last := len(f.open) - 1
	if m := f.open[last]; m.leaf == "" {
		for _, path := range m.folders {
			f.found[path] = true
		}
	}
	f.open = f.open[:last]
}

func (f *maskFinder) finish() map[string]bool {
	for len(f.open) > 0 {
		f.leave()
	}
	return f.found
}
