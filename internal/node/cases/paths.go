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

// forget takes out of a manifest the names that repeat a path. It keeps the top, unless that is one of them.
func forget(manifest *api.Manifest, paths []string) {
	repeats := func(named []byte) bool {
		between := "/" + api.Slashed(named) + "/"
		return slices.ContainsFunc(paths, func(path string) bool { return strings.Contains(between, "/"+path+"/") })
	}
	before := manifest.Origin()
	manifest.Paths = slices.DeleteFunc(manifest.Paths, repeats)
	if after, top := manifest.Origin(), []byte("/"+before.Top); before.Named != nil && (after.Named == nil || after.Top != before.Top) && !repeats(top) {
		manifest.Paths = append(manifest.Paths, top)
	}
}
