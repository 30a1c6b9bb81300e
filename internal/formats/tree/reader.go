package tree

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sort"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/vault"
)

// A Reader has at most this many fetches under way.
const maxReadAhead = 4

// Reader reads a tree's entries in order. It reads further ahead the longer it
// goes without a Seek. It is for one goroutine, and needs no closing.
type Reader struct {
	ctx   context.Context
	fetch Fetch
	root  vault.Pointer

	top    *node   // the root, once it is read
	stack  []frame // the inner nodes above leaf
	leaf   *node
	next   int      // in leaf
	ready  []*node  // the leaves that follow it
	ahead  []*batch // and those after them
	streak int      // leaves read since the last Seek
	err    error
}

type frame struct {
	*node
	next int // the first child that has not been asked for
}

type batch struct {
	done   chan struct{}
	leaves []*node
	err    error
}

// NewReader returns a reader that is at the root folder's entry.
func NewReader(ctx context.Context, root vault.Pointer, fetch Fetch) *Reader {
	return &Reader{ctx: ctx, fetch: fetch, root: root}
}

// Next returns the next entry, or io.EOF. The entry stays valid, and must not be changed.
func (r *Reader) Next() (*Entry, error) {
	if r.top == nil && r.err == nil {
		r.err = r.seek("")
	}
	if r.err == nil && r.next == len(r.leaf.entries) {
		r.err = r.nextLeaf()
	}
	if r.err != nil {
		return nil, r.err
	}
	r.next++
	return &r.leaf.entries[r.next-1], nil
}

// HasMoreLeaves reports whether the tree has more than so many, as far as its root shows. It follows a call of Next.
func (r *Reader) HasMoreLeaves(than int) bool {
	return r.top != nil && (r.top.level > 1 || len(r.top.children) > than)
}

// Seek moves, either way, to the first entry whose path is not before path.
func (r *Reader) Seek(path string) error {
	if r.err == nil || errors.Is(r.err, io.EOF) {
		r.err = r.seek(path)
	}
	return r.err
}

// SkipTo is Seek for a path that lies ahead. If that is near, the reader keeps reading ahead.
func (r *Reader) SkipTo(path string) error {
	for r.err == nil && r.leaf != nil && Compare(path, r.leaf.last().path) > 0 && r.isNear(path) {
		if r.nextLeaf() != nil { // a leaf that is only skipped may be lost
			r.leaf = nil
		}
	}
	return r.Seek(path)
}

// isNear reports whether path is in the leaves that have been asked for, or in the one after them.
func (r *Reader) isNear(path string) bool {
	if len(r.stack) == 0 {
		return false
	}
	f := r.stack[len(r.stack)-1]
	return f.level == 1 && f.next+1 < len(f.children) && Compare(path, f.children[f.next+1].first) < 0
}

// Lookup returns the entry at path, or an error of kind vault.NotFound. After
// it, Next goes on with what follows: a folder's contents come first.
func (r *Reader) Lookup(path string) (*Entry, error) {
	if err := r.Seek(path); err != nil {
		return nil, err
	}
	if r.next == len(r.leaf.entries) || r.leaf.entries[r.next].Path != path {
		return nil, vault.Errorf(vault.NotFound, "no such path in the backup: %q", path)
	}
	return r.Next()
}

// Under yields the entry at path and all that lies under it, or stops with an
// error, which is vault.NotFound if there is no such entry.
func (r *Reader) Under(path string) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		top, err := r.Lookup(path)
		if !yield(top, err) || err != nil || top.Kind != Dir {
			return
		}
		for {
			e, err := r.Next()
			if errors.Is(err, io.EOF) || err == nil && !Within(e.Path, path) || !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// FirstWorthKeeping returns the first file at or under a path that a later backup, which could not read that path, would
// lack. It is nil if there is none. If that backup has the file torn, a torn one here is no better.
func (r *Reader) FirstWorthKeeping(path string, torn bool) (*Entry, error) {
	for entry, err := range r.Under(path) {
		switch {
		case vault.KindOf(err) == vault.NotFound:
		case err != nil:
			return nil, err
		case entry.Kind == Dir, entry.Torn && torn, entry.Path == Join(path, "CACHEDIR.TAG"): // a cache that is skipped keeps its tag
		default:
			return entry, nil
		}
	}
	return nil, nil
}

// FirstChunk returns the key of the first chunk of one of the tree's files, which is zero if it has none.
func (r *Reader) FirstChunk(e *Entry) (key vault.ChunkKey, err error) {
	for content := e.Content; err == nil; {
		at := slices.IndexFunc(content.Extents, func(x Extent) bool { return !x.IsHole() })
		if at < 0 {
			break
		}
		if content.Level == 0 {
			return content.Extents[at].ChunkKey(), nil
		}
		content, err = content.Below(r.ctx, r.fetch, content.Extents[at])
	}
	return key, err
}

func (r *Reader) seek(path string) (err error) {
	if r.top == nil {
		if r.top, err = loadRoot(r.ctx, r.fetch, r.root); err != nil {
			return err
		}
	}
	if r.leaf == nil || Compare(path, r.leaf.first()) < 0 || Compare(path, r.leaf.last().path) > 0 {
		if err := r.descend(path); err != nil {
			return err
		}
	}
	entries := r.leaf.entries
	r.next = sort.Search(len(entries), func(i int) bool { return Compare(entries[i].Path, path) >= 0 })
	if entries[0].Path == "" && entries[0].Kind != Dir {
		return damaged(errRoot)
	}
	return nil
}

func (n *node) last() position { return n.entries[len(n.entries)-1].position() }

// descend finds the leaf that would hold path. It reads again no node that it has at hand.
func (r *Reader) descend(path string) error {
	known := slices.Clone(r.ready)
	for _, f := range r.stack {
		known = append(known, f.node)
	}
	if r.leaf != nil {
		known = append(known, r.leaf)
	}
	r.stack, r.ready, r.ahead, r.streak = r.stack[:0], nil, nil, 0
	n := r.top
	for n.level > 0 {
		after := sort.Search(len(n.children), func(i int) bool { return Compare(n.children[i].first, path) > 0 })
		r.stack = append(r.stack, frame{n, after})
		below, level := n.children[after-1:after], n.level
		if at := slices.IndexFunc(known, func(k *node) bool { return k.level == level-1 && k.first() == below[0].first }); at >= 0 {
			n = known[at]
			continue
		}
		nodes, err := loadChildren(r.ctx, r.fetch, below, level)
		if err != nil {
			return err
		}
		n = nodes[0]
	}
	r.leaf = n
	return nil
}

func (r *Reader) nextLeaf() error {
	r.streak++
	if len(r.ready) == 0 {
		if err := r.readAhead(); err != nil {
			return err
		}
		if len(r.ahead) == 0 {
			return io.EOF
		}
		b := r.ahead[0]
		r.ahead = slices.Delete(r.ahead, 0, 1)
		if <-b.done; b.err != nil {
			return b.err
		}
		r.ready = b.leaves
	}
	leaf := r.ready[0]
	if err := r.leaf.last().admits(leaf.entries[0].position()); err != nil {
		return damaged(err)
	}
	r.leaf, r.ready, r.next = leaf, r.ready[1:], 0
	return nil
}

// readAhead starts fetching the next leaves.
func (r *Reader) readAhead() error {
	for len(r.ahead) < min(r.streak, maxReadAhead) && len(r.stack) > 0 {
		f := &r.stack[len(r.stack)-1]
		switch {
		case f.next == len(f.children):
			r.stack = r.stack[:len(r.stack)-1]
		case f.level > 1:
			nodes, err := loadChildren(r.ctx, r.fetch, f.children[f.next:f.next+1], f.level)
			if err != nil {
				return err
			}
			f.next++
			r.stack = append(r.stack, frame{node: nodes[0]})
		default:
			leaves := nextChildren(f.children[f.next:min(f.next+r.streak, len(f.children))])
			f.next += len(leaves)
			b := &batch{done: make(chan struct{})}
			r.ahead = append(r.ahead, b)
			go func() {
				defer close(b.done)
				b.err = guard.Run(func() (err error) {
					b.leaves, err = loadChildren(r.ctx, r.fetch, leaves, 1)
					return err
				})
			}()
		}
	}
	return nil
}
