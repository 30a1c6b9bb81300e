package tree

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A Memo holds between one and two times this many bytes of each kind, and counts memoOverhead for each subtree.
const memoBytes, memoOverhead = 32 << 20, 320

// Memo surveys trees that share most of their nodes, and reads a node that it remembers only once.
// It keeps what each subtree reaches, which is far smaller than the subtree. The zero value is ready.
// It shares no counting with Resurvey, and so can be used to check the refsets that come from that.
type Memo struct {
	// Lists of fragments are kept apart, since they are so many that they would push all else out.
	nodes, fragmentLists generations
}

func (m *Memo) shelf(key subtree) *generations {
	if key.level == aboveFragments {
		return &m.fragmentLists
	}
	return &m.nodes
}

func (m *Memo) recall(key subtree) *digest          { return m.shelf(key).recall(key) }
func (m *Memo) keep(key subtree, d *digest) *digest { return m.shelf(key).keep(key, d) }

// generations holds the digests that were used last.
type generations struct {
	mu         sync.Mutex
	now, older map[subtree]*digest
	bytes      int
}

// subtree is a node, with all that its parent says of it and that its reading checks.
type subtree struct {
	child
	length int64 // of a node of extents
	level  int   // the parent's: negative above extents, and zero for a root
}

// aboveFragments is the level in the subtree of a list of fragments. Those of nodes of extents are lower.
const aboveFragments = -1

// digest is what a subtree holds, its top node left out.
type digest struct {
	first, last  position // of its entries
	refs         []byte
	files, bytes uint64
}

func (m *generations) recall(key subtree) *digest {
	m.mu.Lock()
	d, old := m.now[key], m.older[key]
	m.mu.Unlock()
	if d == nil && old != nil {
		return m.keep(key, old)
	}
	return d
}

func (m *generations) keep(key subtree, d *digest) *digest {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.now == nil || m.bytes > memoBytes {
		m.now, m.older, m.bytes = map[subtree]*digest{}, m.now, 0
	}
	m.now[key], m.bytes = d, m.bytes+memoOverhead+len(d.refs)+len(d.first.path)+len(d.last.path)
	return d
}

// Survey is the package's Survey, without Repeats. visit, if set, gets the files' chunks in each node that is read.
func (m *Memo) Survey(ctx context.Context, root vault.Pointer, fetch Fetch, visit func([]Extent) error) (Summary, error) {
	key := subtree{child: child{pointer: root}}
	whole := m.recall(key)
	if whole == nil {
		top, err := loadRoot(ctx, fetch, root)
		if err != nil {
			return Summary{}, err
		}
		if whole, err = (&recount{m, fetch, visit}).node(ctx, key, top); err != nil {
			return Summary{}, err
		}
	}
	if err := (position{}).admits(whole.first); err != nil {
		return Summary{}, damaged(err)
	}
	summary := Summary{Refs: refset.Of(root.Ref), Files: whole.files, LogicalBytes: whole.bytes}
	return summary, summary.Refs.MergeEncoded(whole.refs)
}

// recount is one survey through a Memo.
type recount struct {
	*Memo
	fetch Fetch
	visit func([]Extent) error
}

// node works out, and keeps, the digest of a node of entries.
func (r *recount) node(ctx context.Context, key subtree, n *node) (*digest, error) {
	d, refs := &digest{}, refset.Set{}
	for i := range n.entries {
		e := &n.entries[i]
		if e.Kind != Dir {
			d.files++
		}
		if d.bytes += uint64(e.Size); d.bytes > math.MaxInt64 {
			return nil, damaged(errContent)
		}
		if err := r.content(ctx, e.Content, refs); err != nil {
			return nil, err
		}
	}
	if n.level == 0 {
		// Cloned, since a path may share its memory with the whole node's.
		d.first, d.last = n.entries[0].position().clone(), n.last().clone()
	}
	keys := make([]subtree, len(n.children))
	for i, c := range n.children {
		keys[i] = subtree{child: child{strings.Clone(c.first), c.pointer}, level: n.level}
	}
	err := r.each(keys, func(unread []subtree) (digests []*digest, err error) {
		children := make([]child, len(unread))
		for i := range unread {
			children[i] = unread[i].child
		}
		nodes, err := loadChildren(ctx, r.fetch, children, n.level)
		digests = make([]*digest, len(nodes))
		for i := 0; i < len(nodes) && err == nil; i++ {
			digests[i], err = r.node(ctx, unread[i], nodes[i])
		}
		return digests, err
	}, refs, d.follow)
	if err != nil {
		return nil, err
	}
	d.refs = refs.Encode()
	return r.keep(key, d), nil
}

func (p position) clone() position { return position{strings.Clone(p.path), p.kind} }

// follow adds the entries of the next child.
func (d *digest) follow(next *digest) error {
	if d.first.kind == 0 {
		d.first = next.first
	} else if err := d.last.admits(next.first); err != nil {
		return damaged(err)
	}
	if d.last, d.files, d.bytes = next.last, d.files+next.files, d.bytes+next.bytes; d.bytes > math.MaxInt64 {
		return damaged(errContent)
	}
	return nil
}

// content adds all that c reaches to refs.
func (r *recount) content(ctx context.Context, c Content, refs refset.Set) error {
	nodes := c.Extents
	if c.Level == 0 {
		var whole []Extent
		whole, nodes = partSplit(c.Extents)
		addRefs(refs, whole)
		if r.visit != nil {
			if err := r.visit(whole); err != nil {
				return err
			}
		}
	}
	keys := make([]subtree, len(nodes))
	for i, e := range nodes {
		keys[i] = subtree{child: child{pointer: e.Pointer}, length: e.Length, level: aboveFragments - c.Level}
	}
	return r.each(keys, func(unread []subtree) ([]*digest, error) {
		list := make([]Extent, len(unread))
		for i, key := range unread {
			list[i] = Extent{Pointer: key.pointer, Length: key.length}
		}
		parts, err := loadExtents(ctx, r.fetch, list, c.Level)
		digests := make([]*digest, len(parts))
		for i := 0; i < len(parts) && err == nil; i++ {
			own := refset.Set{}
			if err = r.content(ctx, parts[i], own); err == nil {
				digests[i] = r.keep(unread[i], &digest{refs: own.Encode()})
			}
		}
		return digests, err
	}, refs, func(*digest) error { return nil })
}

// each adds the subtrees to refs, and gives take their digests in order. read works out those that are not remembered.
func (r *recount) each(keys []subtree, read func([]subtree) ([]*digest, error), refs refset.Set, take func(*digest) error) error {
	for len(keys) > 0 {
		some := keys[:min(len(keys), maxFetchLists)]
		if keys[0].level != aboveFragments {
			some = keys[:fetchLength(len(keys), func(i int) uint32 { return keys[i].pointer.Size })]
		}
		keys = keys[len(some):]
		found, unread := map[subtree]*digest{}, []subtree(nil)
		for _, key := range some {
			if found[key] = r.recall(key); found[key] == nil && !slices.Contains(unread, key) {
				unread = append(unread, key)
			}
		}
		if len(unread) > 0 {
			digests, err := read(unread)
			if err != nil {
				return err
			}
			for i, key := range unread {
				found[key] = digests[i]
			}
		}
		for _, key := range some {
			refs.Add(key.pointer.Ref)
			if err := cmp.Or(refs.MergeEncoded(found[key].refs), take(found[key])); err != nil {
				return err
			}
		}
	}
	return nil
}

func addRefs(to refset.Set, extents []Extent) {
	for i := 0; i < len(extents); {
		if extents[i].IsHole() {
			i++
			continue
		}
		// Neighbours mostly share a pack, which is then looked up once.
		pack := extents[i].Ref.Pack
		slots := to[pack]
		for ; i < len(extents) && extents[i].Ref.Pack == pack && !extents[i].IsHole(); i++ {
			slots = slots.With(extents[i].Ref.Slot)
		}
		to[pack] = slots
	}
}
