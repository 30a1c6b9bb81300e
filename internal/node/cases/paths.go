package cases

import (
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A path is relative to a backup's top or, if it starts with a slash, absolute on the source. The top
// is the deepest folder that holds all that the source named, so it moves when the source names more.

// checkPaths returns the paths in the order of a tree.
func checkPaths(raw [][]byte) (paths []string, err error) {
	size := 0
	for _, path := range raw {
		if below := strings.TrimPrefix(string(path), "/"); below == "" || !tree.ValidPath(below) {
			return nil, vault.Errorf(vault.Invalid, "%q is not a path below a backup's top", path)
		}
		paths, size = append(paths, string(path)), size+len(path)
	}
	if len(paths) == 0 || len(paths) > maxPaths || size > maxPathBytes {
		return nil, vault.Errorf(vault.Invalid, "give from 1 to %d paths, of %d bytes in all at most", maxPaths, maxPathBytes)
	}
	slices.SortFunc(paths, tree.Compare)
	return slices.Compact(paths), nil
}

// origin is where a backup's files lay on their source. Its paths lack the first slash. A stream has none.
type origin struct {
	named []string
	top   string
}

func originOf(manifest *api.Manifest) (o origin) {
	for _, raw := range manifest.Paths {
		named, absolute := strings.CutPrefix(slashed(raw), "/")
		if !absolute {
			continue
		}
		if named = strings.TrimSuffix(named, "/"); o.named == nil {
			o.top = named
		}
		for o.named = append(o.named, named); !tree.Within(named, o.top); {
			o.top, _ = tree.Split(o.top)
		}
	}
	return o
}

// slashed turns C:\Users into /C:/Users.
func slashed(named []byte) string {
	if len(named) >= 2 && named[1] == ':' && named[0] != '/' {
		return "/" + strings.ReplaceAll(string(named), `\`, "/")
	}
	return string(named)
}

// place returns where a path would be in the backup's tree. "" is all of it.
func (o origin) place(path string) (inTree string, possible bool) {
	path, absolute := strings.CutPrefix(path, "/")
	switch {
	case !absolute:
		return path, true
	case o.named == nil:
		return "", false
	case tree.Within(o.top, path):
		return "", true
	}
	return strings.TrimPrefix(strings.TrimPrefix(path, o.top), "/"), tree.Within(path, o.top)
}

// places returns the places of those paths that the backup may hold, in the order of a tree.
func (o origin) places(paths []string) (places []string) {
	for _, path := range paths {
		if place, possible := o.place(path); possible {
			places = append(places, place)
		}
	}
	slices.SortFunc(places, tree.Compare)
	return places
}

// readings returns the absolute paths that a relative one would be, had the top been a named folder or one above.
func (o origin) readings(path string) (absolute []string) {
	for _, folder := range o.named {
		for more := true; more; folder, _ = tree.Split(folder) {
			absolute, more = append(absolute, "/"+tree.Join(folder, path)), folder != ""
		}
	}
	slices.Sort(absolute)
	return slices.Compact(absolute)
}

// forget takes out of a manifest the names that repeat a path. It keeps the top, unless that is one of them.
func forget(manifest *api.Manifest, paths []string) {
	repeats := func(named []byte) bool {
		between := "/" + slashed(named) + "/"
		return slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(between, "/"+path+"/") })
	}
	before := originOf(manifest)
	manifest.Paths = slices.DeleteFunc(manifest.Paths, repeats)
	if after, top := originOf(manifest), []byte("/"+before.top); before.named != nil && (after.named == nil || after.top != before.top) && !repeats(top) {
		manifest.Paths = append(manifest.Paths, top)
	}
}
