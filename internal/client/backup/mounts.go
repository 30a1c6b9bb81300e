package backup

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// mountFinder takes a tree's entries in order, and finds the mounts that it has files from.
// Unlike a manifest, a tree has room for any number of them.
type mountFinder struct {
	entered []enteredMount // the innermost last
	found   []string
	// named holds the paths that the tree's backup was given. Those and the folders above them
	// can have the mark without being mount points.
	named []string
}

type enteredMount struct {
	path     string
	hasFiles bool
}

func (m *mountFinder) add(e *tree.Entry) {
	last := len(m.entered) - 1
	for last >= 0 && !tree.Within(e.Path, m.entered[last].path) {
		last--
	}
	switch m.entered = m.entered[:last+1]; {
	case e.Kind == tree.Dir && e.ChangeTime.Equal(tree.MountPoint):
		m.entered = append(m.entered, enteredMount{path: strings.Clone(e.Path)})
	case e.Kind != tree.Dir && last >= 0 && !m.entered[last].hasFiles:
		m.entered[last].hasFiles, m.found = true, append(m.found, m.entered[last].path)
	}
}

// mountPoints follows the walk. It returns the paths in the parent's tree of the mounts that its record may lack.
func (p *parent) mountPoints() []string {
	if p.mounts == nil {
		return nil
	}
	for p.next != nil {
		p.advance()
	}
	return slices.DeleteFunc(p.mounts.found, func(path string) bool {
		return slices.ContainsFunc(p.mounts.named, func(named string) bool { return tree.Within(named, path) })
	})
}
