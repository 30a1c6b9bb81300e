package backup

import (
	"path/filepath"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// movedTop is the tree of a parent whose paths start from another folder, as after a named path was added or dropped.
type movedTop struct {
	top  string
	root vault.Pointer
}

func topIfMoved(r *run, parent *api.Manifest, root vault.Pointer) *movedTop {
	if r.review == nil || parent.Coverage == nil || len(parent.Paths) == 0 {
		return nil
	}
	top := filepath.Clean(parent.TopFolder() + "/")
	if top == r.Tree.Locate("") {
		return nil
	}
	return &movedTop{top, root}
}

// movedParentHad reports whether such a parent had more in a folder than an empty lost+found.
func (r *run) movedParentHad(folder string) bool {
	path, err := filepath.Rel(r.parent.moved.top, r.Tree.Locate(folder))
	if err != nil || !filepath.IsLocal(path) {
		return false
	}
	if path = filepath.ToSlash(path); path == "." {
		path = ""
	}
	had, _ := tree.NewReader(r.ctx, r.parent.moved.root, r.parent.fetch).HasContents(path) // what cannot be read counts as absent
	return had
}
