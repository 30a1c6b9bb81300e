package api

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// MaxSymlinks bounds those that a manifest records. A search goes through them for each of its paths.
const MaxSymlinks = 1024

// Detours are the symlinks that led to a backup's named paths. Its tree has folders and files in their place.
// All paths here are absolute, and the root's is "".
type Detours struct {
	leadsTo  map[string]string // by the folded path
	followed []detour
	windows  bool
}

type detour struct{ path, target string }

// Detours leaves out what is malformed.
func (m *Manifest) Detours() (d Detours) {
	wellFormed := func(path string) bool { return path == "" || path != "/" && path[0] == '/' && tree.ValidPath(path[1:]) }
	d.windows = slices.ContainsFunc(m.GetPaths(), isWindowsPath)
	links := m.GetCoverage().GetSymlinks().GetLinks()
	for _, link := range links[:min(len(links), MaxSymlinks)] {
		path, target := Slashed(link.GetPath()), Slashed(link.GetTarget())
		if path == "" || !wellFormed(path) || !wellFormed(target) {
			continue
		}
		if d.leadsTo == nil {
			d.leadsTo = map[string]string{}
		}
		if d.leadsTo[foldIf(d.windows, path)] = target; link.Followed {
			d.followed = append(d.followed, detour{path, target})
		}
	}
	return d
}

// Followed returns the paths of the symlinks in whose place the backup has what they led to.
func (d Detours) Followed() (paths []string) {
	for _, link := range d.followed {
		paths = append(paths, link.path)
	}
	return paths
}

// Real returns a path without the symlinks on its way. Its last name may still be one.
func (d Detours) Real(path string) string {
	if len(d.leadsTo) == 0 || !strings.HasPrefix(path, "/") {
		return path
	}
	plain := ""
	for name := range strings.SplitSeq(path[1:], "/") {
		plain = d.through(plain) + "/" + name
	}
	return plain
}

// through returns where a path led if it was one of the symlinks, and otherwise the path.
func (d Detours) through(path string) string {
	if target, isLink := d.leadsTo[foldIf(d.windows, path)]; isLink {
		return target
	}
	return path
}

// aliases returns the names under which the backup would have saved a real path, or parts of it.
func (d Detours) aliases(plain string) (names []string) {
	for _, link := range d.followed {
		wanted, target := foldIf(d.windows, plain), foldIf(d.windows, link.target)
		switch {
		case !strings.HasPrefix(plain, "/"):
		case tree.Within(wanted, target):
			names = append(names, link.path+restBelow(plain, link.target))
		case tree.Within(target, wanted):
			names = append(names, link.path)
		}
	}
	return names
}
