package api

import (
	"iter"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Origin is where a backup's files lay on their source. Its paths lack the first slash. A stream has none.
type Origin struct {
	Named []string
	Top   string
	// Windows marks a backup whose paths are those of Windows: see windows_paths.go.
	Windows bool
}

// Origin returns where the backup's files lay.
func (m *Manifest) Origin() (o Origin) {
	o.Windows = slices.ContainsFunc(m.GetPaths(), isWindowsPath)
	for _, raw := range m.GetPaths() {
		named, absolute := strings.CutPrefix(Slashed(raw), "/")
		if !absolute {
			continue
		}
		if named = strings.TrimSuffix(named, "/"); o.Named == nil {
			o.Top = named
		}
		for o.Named = append(o.Named, named); !tree.Within(named, o.Top); {
			o.Top, _ = tree.Split(o.Top)
		}
	}
	return o
}

// NamedPaths returns the paths that the source named. Those are sorted, so a top that was named comes first.
// One that comes last of several was put there by KeepTop.
func (m *Manifest) NamedPaths() [][]byte {
	paths, top := m.GetPaths(), "/"+m.Origin().Top
	isTop := func(path []byte) bool { return string(path) == top }
	if len(paths) < 2 || !isTop(paths[len(paths)-1]) {
		return paths
	}
	return slices.DeleteFunc(slices.Clone(paths), isTop)
}

// KeepTop follows the removal of some of Paths. It adds the top of Origin to them, if the rest no longer show it.
func (m *Manifest) KeepTop(top string) {
	now := m.Origin()
	if now.Named == nil { // alone, it would pass for a named path
		m.Paths = append(m.Paths, []byte("/"+top), []byte("/"+top))
	} else if now.Top != top {
		m.Paths = append(m.Paths, []byte("/"+top))
	}
}

// Slashed turns C:\Users into /C:/Users.
func Slashed(named []byte) string {
	if len(named) >= 2 && named[1] == ':' && named[0] != '/' {
		return "/" + strings.ReplaceAll(string(named), `\`, "/")
	}
	return string(named)
}

// Place returns where a path would be in the backup's tree. "" is all of it.
func (o Origin) Place(path string) (inTree string, possible bool) {
	path, absolute := strings.CutPrefix(path, "/")
	switch {
	case !absolute:
		return path, true
	case o.Named == nil:
		return "", false
	case o.Within(o.Top, path):
		return "", true
	case !o.Within(path, o.Top):
		return path, false
	}
	return strings.TrimPrefix(restBelow(path, o.Top), "/"), true
}

// Places returns the places of those paths that the backup may hold, in the order of a tree.
func (o Origin) Places(paths []string) (places []string) {
	for _, path := range paths {
		if place, possible := o.Place(path); possible {
			places = append(places, place)
		}
	}
	slices.SortFunc(places, tree.Compare)
	return places
}

// Readings yields the absolute paths that a relative one would be, had the top been a named folder or one above.
// It makes them one at a time: together they take the square of a named path's length.
func (o Origin) Readings(path string) iter.Seq[string] {
	var folders []string
	for _, folder := range o.Named {
		for more := true; more; folder, _ = tree.Split(folder) {
			folders, more = append(folders, folder), folder != ""
		}
	}
	slices.Sort(folders)
	folders = slices.Compact(folders)
	return func(yield func(string) bool) {
		for _, folder := range folders {
			if !yield("/" + tree.Join(folder, path)) {
				return
			}
		}
	}
}
