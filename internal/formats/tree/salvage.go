package tree

import (
	"io"
	"sort"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Salvage goes on after an error of kind vault.Damaged. It moves to the first entry
// not before path that can still be read, and reports whether it passed over lost
// ones. The folders of the entries that follow may be among those.
func (r *Reader) Salvage(path string) (lost bool, err error) {
	if r.top == nil {
		return false, r.err
	}
	first, err := r.firstReadable(r.top, path, &lost)
	switch {
	case err != nil:
		return false, err
	case first == nil:
		r.err = io.EOF
		return lost, nil
	}
	r.leaf = nil
	r.err = r.seek(first.Path)
	return lost, r.err
}

func (r *Reader) firstReadable(n *node, path string, lost *bool) (*Entry, error) {
	for i := range n.entries {
		if Compare(n.entries[i].Path, path) >= 0 {
			return &n.entries[i], nil
		}
	}
	after := sort.Search(len(n.children), func(i int) bool { return Compare(n.children[i].first, path) > 0 })
	for i := max(after-1, 0); i < len(n.children); i++ {
		below, err := loadChildren(r.ctx, r.fetch, n.children[i:i+1], n.level)
		if vault.KindOf(err) == vault.Damaged {
			*lost = true
			continue
		}
		if err != nil {
			return nil, err
		}
		if first, err := r.firstReadable(below[0], path, lost); first != nil || err != nil {
			return first, err
		}
	}
	return nil, nil
}
