package tree

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// An entry's flags. The lowest three bits hold its kind.
const (
	kindMask    = 7
	flagMode    = 1 << 3 // the mode differs from the last entry's
	flagOwner   = 1 << 4 // so does the owner or the group
	flagXattrs  = 1 << 5
	flagLinked  = 1 << 6
	flagImplied = 1 << 7
	flagTorn    = 1 << 8
	allFlags    = 1<<9 - 1
)

// The fewest bytes that a pointer takes.
const minPointerBytes = 34

// leafState is what the next entry of a leaf is written against.
type leafState struct {
	mode, uid, gid    uint32
	user, group       string
	modified, changed int64 // seconds
	inode             uint64
}

func flagIf(condition bool, flag uint64) uint64 {
	if condition {
		return flag
	}
	return 0
}

func (w *writer) time(t time.Time, last *int64) {
	w.int(t.Unix() - *last)
	w.uint(uint64(t.Nanosecond()))
	*last = t.Unix()
}

func (p *parser) time(last *int64) time.Time {
	*last += p.int()
	return time.Unix(*last, int64(p.uint(uint64(time.Second-1))))
}

func (w *writer) entry(e *Entry, last *leafState) {
	w.records++
	w.nextPath(e.Path)
	flags := uint64(e.Kind) | flagIf(e.Mode != last.mode, flagMode) |
		flagIf(e.UID != last.uid || e.GID != last.gid || e.User != last.user || e.Group != last.group, flagOwner) |
		flagIf(len(e.Xattrs) > 0, flagXattrs) | flagIf(e.Linked, flagLinked) |
		flagIf(e.Implied, flagImplied) | flagIf(e.Torn, flagTorn)
	w.uint(flags)
	if flags&flagMode != 0 {
		w.uint(uint64(e.Mode))
	}
	if flags&flagOwner != 0 {
		w.uint(uint64(e.UID))
		w.uint(uint64(e.GID))
		w.string(e.User)
		w.string(e.Group)
	}
	w.time(e.ModTime, &last.modified)
	w.time(e.ChangeTime, &last.changed)
	w.int(int64(e.Inode - last.inode))
	last.mode, last.uid, last.gid, last.user, last.group, last.inode = e.Mode, e.UID, e.GID, e.User, e.Group, e.Inode
	if e.Linked {
		w.uint(e.Device)
	}
	if flags&flagXattrs != 0 {
		w.uint(uint64(len(e.Xattrs)))
		for _, x := range e.Xattrs {
			w.string(x.Name)
			w.string(x.Value)
		}
	}
	switch e.Kind {
	case File:
		w.uint(uint64(e.Content.Level))
		w.uint(uint64(len(e.Content.Extents)))
		for i := range e.Content.Extents {
			w.extent(&e.Content.Extents[i], e.Content.Level)
		}
	case Symlink:
		w.string(e.Target)
	case CharDevice, BlockDevice:
		w.uint(uint64(e.Major))
		w.uint(uint64(e.Minor))
	default:
	}
}

// entry decodes into e. A file's extents are appended to slab, which it returns.
func (p *parser) entry(e *Entry, last *leafState, slab []Extent) []Extent {
	e.Path = p.nextPath()
	flags := p.uint(allFlags)
	e.Kind, e.Linked, e.Implied, e.Torn = Kind(flags&kindMask), flags&flagLinked != 0, flags&flagImplied != 0, flags&flagTorn != 0
	if flags&flagMode != 0 {
		last.mode = p.uint32()
	}
	if flags&flagOwner != 0 {
		last.uid, last.gid = p.uint32(), p.uint32()
		last.user = string(p.bytes())
		last.group = string(p.bytes())
	}
	e.ModTime, e.ChangeTime = p.time(&last.modified), p.time(&last.changed)
	last.inode += uint64(p.int())
	e.Mode, e.UID, e.GID, e.User, e.Group, e.Inode = last.mode, last.uid, last.gid, last.user, last.group, last.inode
	if e.Linked {
		e.Device = p.uint(math.MaxUint64)
	}
	if flags&flagXattrs != 0 {
		e.Xattrs = make([]Xattr, p.uint(MaxXattrs))
		for i := range e.Xattrs {
			e.Xattrs[i].Name = string(p.bytes())
			e.Xattrs[i].Value = string(p.bytes())
		}
	}
	switch e.Kind {
	case File:
		level, start := int(p.uint(maxLevel)), len(slab)
		if slab = p.extents(slab, int(p.uint(maxInlineExtents)), level); len(slab) > start {
			e.Content = Content{Level: level, Extents: slab[start:len(slab):len(slab)]}
		}
		var err error
		e.Size, err = e.Content.size()
		p.fail(err)
	case Symlink:
		e.Target = string(p.bytes())
	case CharDevice, BlockDevice:
		e.Major, e.Minor = p.uint32(), p.uint32()
	default:
	}
	p.fail(e.checkAttributes())
	return slab
}

// child is an inner node's record.
type child struct {
	first   string // the first path under it
	pointer vault.Pointer
}

func (w *writer) child(c *child) {
	w.records++
	w.nextPath(c.first)
	w.pointer(&c.pointer)
}

// node is a decoded leaf, which has entries unless it was only skimmed, or inner node, which has children.
type node struct {
	level    int
	entries  []Entry
	skimmed  *skimmed
	children []child
}

func (n *node) first() string {
	switch {
	case n.skimmed != nil:
		return n.skimmed.first.path
	case n.level == 0:
		return n.entries[0].Path
	}
	return n.children[0].first
}

// parseNode checks all that can be checked of a node by itself.
func parseNode(raw []byte) (*node, error) {
	p, err := newParser(raw, entryNode)
	if err != nil {
		return nil, err
	}
	return p.node(false)
}

func (p *parser) node(skim bool) (*node, error) {
	n := &node{level: p.level}
	switch {
	case n.level > 0:
		n.children = p.children()
	case skim:
		n.skimmed = p.skim()
	default:
		n.entries = p.entries()
	}
	if err := p.finish(); err != nil {
		return nil, err
	}
	if !ValidPath(n.first()) {
		return nil, damaged(errPath)
	}
	return n, nil
}

func (p *parser) entries() []Entry {
	var last leafState
	entries, slab := make([]Entry, p.records), make([]Extent, 0, len(p.raw)/minPointerBytes)
	for i := 0; i < len(entries) && p.err == nil; i++ {
		if slab = p.entry(&entries[i], &last, slab); i > 0 && p.err == nil {
			p.fail(entries[i-1].position().admits(entries[i].position()))
		}
	}
	return entries
}

func (p *parser) children() []child {
	children := make([]child, p.records)
	for i := 0; i < len(children) && p.err == nil; i++ {
		c := &children[i]
		c.first = p.nextPath()
		if p.pointer(&c.pointer); c.pointer.Size == 0 {
			p.fail(errEncoding)
		}
		if i > 0 && Compare(children[i-1].first, c.first) >= 0 {
			p.fail(errOrder)
		}
	}
	return children
}

// fetchNodes checks the pointers' sizes, before and after it fetches them.
func fetchNodes(ctx context.Context, fetch Fetch, pointers []vault.Pointer) ([][]byte, error) {
	for _, p := range pointers {
		if p.Size > maxNodeBytes {
			return nil, damaged(errShape)
		}
	}
	raws, err := fetch(ctx, pointers)
	if errors.Is(err, io.EOF) { // a broken connection must not pass for the end of the tree
		return nil, vault.Rekind(vault.KindOf(err), err)
	}
	if err != nil {
		return nil, err
	}
	for i, p := range pointers {
		if i >= len(raws) || len(raws[i]) != int(p.Size) {
			return nil, damaged(errShape)
		}
	}
	return raws, nil
}

// nodeParser decodes what was fetched for a pointer.
type nodeParser func(vault.Pointer, []byte) (*node, error)

func parseWhole(_ vault.Pointer, raw []byte) (*node, error) { return parseNode(raw) }

func loadRoot(ctx context.Context, fetch Fetch, root vault.Pointer) (*node, error) {
	return loadRootBy(ctx, fetch, parseWhole, root)
}

func loadRootBy(ctx context.Context, fetch Fetch, parse nodeParser, root vault.Pointer) (*node, error) {
	raws, err := fetchNodes(ctx, fetch, []vault.Pointer{root})
	if err != nil {
		return nil, err
	}
	n, err := parse(root, raws[0])
	if err != nil {
		return nil, err
	}
	if n.first() != "" {
		return nil, damaged(errRoot)
	}
	return n, nil
}

// loadChildren reads children of a node whose level is parentLevel.
func loadChildren(ctx context.Context, fetch Fetch, children []child, parentLevel int) ([]*node, error) {
	return loadChildrenBy(ctx, fetch, parseWhole, children, parentLevel)
}

func loadChildrenBy(ctx context.Context, fetch Fetch, parse nodeParser, children []child, parentLevel int) ([]*node, error) {
	pointers := make([]vault.Pointer, len(children))
	for i := range children {
		pointers[i] = children[i].pointer
	}
	raws, err := fetchNodes(ctx, fetch, pointers)
	if err != nil {
		return nil, err
	}
	nodes := make([]*node, len(children))
	for i := range nodes {
		if nodes[i], err = parse(pointers[i], raws[i]); err != nil {
			return nil, err
		}
		if nodes[i].level != parentLevel-1 || nodes[i].first() != children[i].first {
			return nil, damaged(errShape)
		}
	}
	return nodes, nil
}

// One call of Fetch asks for at most this many nodes, or little over this many bytes.
const (
	maxFetchNodes = 8
	maxFetchBytes = 512 << 10
)

// fetchLength says how many of count nodes go in the next call of Fetch.
func fetchLength(count int, size func(i int) uint32) (length int) {
	for total := uint32(0); length < min(count, maxFetchNodes) && total < maxFetchBytes; length++ {
		total += size(length)
	}
	return length
}

func nextChildren(children []child) []child {
	return children[:fetchLength(len(children), func(i int) uint32 { return children[i].pointer.Size })]
}
