package tree

import (
	"context"
	"slices"
	"sort"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// indexNodes is how many parsed nodes an Index keeps of each kind: of entries, and of extents.
const indexNodes = 256

// An Index reads the fragments of runExtents neighbouring extents together.
const runExtents = 128

// Index reads a tree in any order, where a Reader goes through it once. It keeps the nodes
// that it has used last. It is safe for concurrent use. Nothing that it returns may be changed.
type Index struct {
	ctx   context.Context
	fetch Fetch
	root  vault.Pointer

	nodes   *lru.Cache[*child, *node] // by their record in their parent; the root's is nil
	extents *lru.Cache[extentsKey, Content]
	runs    *lru.Cache[*Extent, []Extent] // expanded, by their first extent
}

// extentsKey is all that a node of extents is checked against.
type extentsKey struct {
	Extent
	level int
}

// NewIndex returns an index that has read nothing yet.
func NewIndex(ctx context.Context, root vault.Pointer, fetch Fetch) *Index {
	x := &Index{ctx: ctx, fetch: fetch, root: root}
	x.nodes, _ = lru.New[*child, *node](indexNodes) // only a size below 1 is an error
	x.extents, _ = lru.New[extentsKey, Content](indexNodes)
	x.runs, _ = lru.New[*Extent, []Extent](indexNodes)
	return x
}

// Lookup returns the entry at path, or nil if there is none.
func (x *Index) Lookup(path string) (*Entry, error) {
	entries, _, err := x.restOfLeaf(path)
	if err != nil || len(entries) == 0 || entries[0].Path != path {
		return nil, err
	}
	return &entries[0], nil
}

// From returns the first entry whose path is not before path, and some that follow it. Past the end it returns none.
func (x *Index) From(path string) ([]Entry, error) {
	entries, next, err := x.restOfLeaf(path)
	if err != nil || len(entries) > 0 || next == "" {
		return entries, err
	}
	entries, _, err = x.restOfLeaf(next)
	return entries, err
}

// restOfLeaf returns the entries from path on in the leaf that would hold it, and the first path of the next leaf, if any.
func (x *Index) restOfLeaf(path string) (entries []Entry, next string, err error) {
	n, err := x.load(nil, 0)
	for err == nil && n.level > 0 {
		after := sort.Search(len(n.children), func(i int) bool { return Compare(n.children[i].first, path) > 0 })
		if after < len(n.children) {
			next = n.children[after].first
		}
		n, err = x.load(&n.children[after-1], n.level)
	}
	if err != nil {
		return nil, "", err
	}
	at := sort.Search(len(n.entries), func(i int) bool { return Compare(n.entries[i].Path, path) >= 0 })
	return n.entries[at:], next, nil
}

// load returns a child of a node at parentLevel, or for nil the root.
func (x *Index) load(c *child, parentLevel int) (n *node, err error) {
	if n, ok := x.nodes.Get(c); ok {
		return n, nil
	}
	if c == nil {
		n, err = loadRoot(x.ctx, x.fetch, x.root)
	} else {
		var loaded []*node
		if loaded, err = loadChildren(x.ctx, x.fetch, []child{*c}, parentLevel); err == nil {
			n = loaded[0]
		}
	}
	if err != nil {
		return nil, err
	}
	x.nodes.Add(c, n)
	return n, nil
}

// ExtentsAt returns the chunk, fragment or hole that holds a file's byte at offset, and some that follow it.
// start is where the first begins. Past the end it returns none.
func (x *Index) ExtentsAt(c Content, offset int64) (extents []Extent, start int64, err error) {
	for {
		at := slices.IndexFunc(c.Extents, func(extent Extent) bool {
			start += extent.Length
			return start > offset
		})
		if at < 0 {
			return nil, start, nil
		}
		start -= c.Extents[at].Length
		if c.Level == 0 && !slices.ContainsFunc(c.Extents[at:], isSplit) {
			return c.Extents[at:], start, nil
		}
		if c.Level == 0 {
			first := at - at%runExtents
			for _, passed := range c.Extents[first:at] {
				start -= passed.Length
			}
			if c.Extents, err = x.expandRun(c.Extents[first:min(first+runExtents, len(c.Extents))]); err != nil {
				return nil, 0, err
			}
			continue
		}
		key := extentsKey{c.Extents[at], c.Level}
		below, ok := x.extents.Get(key)
		if !ok {
			if below, err = c.Below(x.ctx, x.fetch, key.Extent); err != nil {
				return nil, 0, err
			}
			x.extents.Add(key, below)
		}
		c = below
	}
}

func (x *Index) expandRun(run []Extent) ([]Extent, error) {
	if stored, ok := x.runs.Get(&run[0]); ok {
		return stored, nil
	}
	stored, err := expand(x.ctx, x.fetch, run)
	if err == nil {
		x.runs.Add(&run[0], stored)
	}
	return stored, err
}
