package snapshot

import (
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// Index is a tree.Index that has nothing of what the snapshot leaves out.
type Index struct {
	all     *tree.Index
	omitted *Omission
}

// NewIndex returns an index of the backup's tree. Pass its entries through Shown.
func (s *Snapshot) NewIndex() *Index {
	return &Index{tree.NewIndex(s.ctx, s.root, s.chunks.Tree), s.Omitted}
}

// Lookup returns the entry at path, or nil if there is none.
func (x *Index) Lookup(path string) (*tree.Entry, error) {
	e, err := x.all.Lookup(path)
	if e != nil && x.omitted.hasEntry(e) {
		return nil, nil
	}
	return e, err
}

// From returns the first entry whose path is not before path, and some that follow it. Past the end it returns none.
func (x *Index) From(path string) ([]tree.Entry, error) {
	for {
		entries, err := x.all.From(path)
		if len(entries) == 0 || x.omitted == nil {
			return entries, err
		}
		kept := 0
		for kept < len(entries) && !x.omitted.hasEntry(&entries[kept]) {
			kept++
		}
		if kept > 0 {
			return entries[:kept], nil
		}
		path = tree.After(entries[0].Path)
	}
}

// ExtentsAt is that of tree.Index.
func (x *Index) ExtentsAt(c tree.Content, offset int64) (extents []tree.Extent, start int64, err error) {
	return x.all.ExtentsAt(c, offset)
}
