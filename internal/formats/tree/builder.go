package tree

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Store takes a tree's chunks.
type Store interface {
	// Add stores plain, which it must not keep. It sets *into by the time that Flush returns, and only during a call.
	Add(plain []byte, into *vault.Pointer) error
	// Flush waits for all that was added.
	Flush() error
}

// Nodes are cut by weight, which is about a record's bytes but does not depend on
// its neighbours or its times. So a change moves few boundaries, or none.
const (
	minWeight   = 16 << 10
	extraWeight = 16 << 10 // the mean, past minWeight
	maxWeight   = 128 << 10
	// A tree, or a level of one, that is lighter than this stays in one node.
	firstWeight = 64 << 10

	entryWeight   = 32
	pointerWeight = 36
	// A split chunk is likely to change again, so it weighs more than its bytes, which keeps its node small.
	splitWeight = 8 * pointerWeight
	// Even the longest paths leave an inner node this many children.
	minChildren = 8
)

// boundaries decides where one level of a tree is cut.
type boundaries struct{ least, weight int }

// before reports whether a node should end before a record with this hash and weight.
func (b *boundaries) before(hash uint32, weight int) bool {
	return b.weight >= b.least && (b.weight >= maxWeight || uint64(hash)*extraWeight < uint64(weight)<<32)
}

func (b *boundaries) cut() { *b = boundaries{least: minWeight} }

func pathHash(path string, level int) uint32 {
	// A checksum is linear, so similar names need mixing.
	hash := uint64(crc32.ChecksumIEEE([]byte(path))) | uint64(level+1)<<32
	hash *= 0x9e3779b97f4a7c15
	return uint32((hash ^ hash>>32) * 0x9e3779b97f4a7c15 >> 32)
}

// Builder writes a tree from its entries in order. It holds one leaf, and a
// pointer and a path for each finished one.
type Builder struct {
	store  Store
	last   position
	leaf   writer
	state  leafState
	cuts   boundaries
	leaves []*child // the last is the open one
}

// NewBuilder returns a builder whose first entry must be the root folder.
func NewBuilder(store Store) *Builder {
	b := &Builder{store: store, cuts: boundaries{least: firstWeight}, leaves: []*child{{}}}
	b.leaf.start(entryNode, 0)
	return b
}

// Grow makes room for about this many bytes of entries.
func (b *Builder) Grow(bytes int) { b.leaf.raw = slices.Grow(b.leaf.raw, min(bytes, maxWeight)) }

// Add appends an entry, which it does not keep. A file's Content comes from a
// ContentWriter, or from another tree in the same cluster.
func (b *Builder) Add(e *Entry) error {
	if err := b.check(e); err != nil {
		return vault.Errorf(vault.Failed, "add %q to the tree: %v", e.Path, err)
	}
	_, name := Split(e.Path)
	weight := entryWeight + len(name) + len(e.Target) + len(e.User) + len(e.Group) + pointerWeight*len(e.Content.Extents)
	for _, x := range e.Xattrs {
		weight += 2 + len(x.Name) + len(x.Value)
	}
	if b.cuts.weight >= b.cuts.least && b.cuts.before(pathHash(e.Path, 0), weight) || b.leaf.pathBytes+len(e.Path) > maxNodePathBytes {
		if err := b.store.Add(b.leaf.finish(), &b.leaves[len(b.leaves)-1].pointer); err != nil {
			return err
		}
		b.leaves, b.state = append(b.leaves, &child{first: e.Path}), leafState{}
		b.leaf.start(entryNode, 0)
		b.cuts.cut()
	}
	b.cuts.weight += weight
	b.leaf.entry(e, &b.state)
	b.last = e.position()
	return nil
}

func (b *Builder) check(e *Entry) error {
	if err := b.last.admits(e.position()); err != nil {
		return err
	}
	size, err := e.Content.size()
	if err != nil || size != e.Size || e.Kind != File && size > 0 || len(e.Content.Extents) > maxInlineExtents || e.Content.Level > maxLevel {
		return errContent
	}
	if slices.ContainsFunc(e.Content.Extents, isSplit) {
		return errContent
	}
	return e.checkAttributes()
}

// Finish stores all the nodes but the root, and returns that.
func (b *Builder) Finish() (root []byte, err error) {
	if b.last.kind == 0 {
		return nil, vault.Errorf(vault.Failed, "finish the tree: %v", errRoot)
	}
	w, nodes := &b.leaf, b.leaves
	for level := 1; len(nodes) > 1; level++ {
		if err := b.store.Add(w.finish(), &nodes[len(nodes)-1].pointer); err != nil {
			return nil, err
		}
		if err := b.store.Flush(); err != nil {
			return nil, err
		}
		if nodes, err = b.writeLevel(w, nodes, level); err != nil {
			return nil, err
		}
	}
	return w.finish(), nil
}

// writeLevel writes the nodes above children, and leaves the last one open in w.
func (b *Builder) writeLevel(w *writer, children []*child, level int) ([]*child, error) {
	nodes, cuts := []*child{{}}, boundaries{least: firstWeight}
	w.start(entryNode, level)
	for _, c := range children {
		weight := pointerWeight + len(c.first)
		if w.records >= minChildren && cuts.before(pathHash(c.first, level), weight) {
			if err := b.store.Add(w.finish(), &nodes[len(nodes)-1].pointer); err != nil {
				return nil, err
			}
			nodes = append(nodes, &child{first: c.first})
			w.start(entryNode, level)
			cuts.cut()
		}
		cuts.weight += weight
		w.child(c)
	}
	return nodes, nil
}

// ContentWriter gathers one file's extents as they come. A long list goes to the
// store node by node; it holds one node, and an extent for each finished one.
type ContentWriter struct {
	store  Store
	level  int
	inline []Extent
	size   int64

	node  writer
	cuts  boundaries
	nodes []*Extent // the last is the open one

	fragments writer
	// waiting is the extents from the first new split chunk on. They are added once their lists have refs.
	waiting []*Extent
}

// NewContentWriter returns a writer for an empty file.
func NewContentWriter(store Store) *ContentWriter { return &ContentWriter{store: store} }

// Reset starts a new file, and ends the use of the last Content.
func (w *ContentWriter) Reset() { w.inline, w.nodes, w.waiting, w.size = w.inline[:0], nil, nil, 0 }

// Add appends a hole or a chunk, which may be a split one of another tree.
func (w *ContentWriter) Add(x Extent) error {
	if w.waiting != nil {
		return w.wait(new(x))
	}
	w.size += x.Length
	if w.nodes != nil {
		return w.write(&x)
	}
	if w.inline = append(w.inline, x); len(w.inline) <= maxInlineExtents && !x.IsSplit() {
		return nil
	}
	w.open()
	for i := range w.inline {
		if err := w.write(&w.inline[i]); err != nil {
			return err
		}
	}
	return nil
}

func (w *ContentWriter) open() {
	w.nodes = append(w.nodes, &Extent{})
	w.node.start(extentNode, w.level)
	w.cuts.cut()
}

func (w *ContentWriter) close() error {
	return w.store.Add(w.node.finish(), &w.nodes[len(w.nodes)-1].Pointer)
}

func (w *ContentWriter) write(x *Extent) error {
	key, weight := x.ChunkKey(), pointerWeight
	if x.IsSplit() {
		weight = splitWeight
	}
	if !x.IsHole() && w.cuts.before(binary.BigEndian.Uint32(key[:]), weight) || w.cuts.weight >= maxWeight {
		if err := w.close(); err != nil {
			return err
		}
		w.open()
	}
	w.cuts.weight += weight
	w.node.listed(x, w.level)
	w.nodes[len(w.nodes)-1].Length += x.Length
	return nil
}

// IsLong reports whether the file's extents need nodes of their own.
func (w *ContentWriter) IsLong() bool { return w.nodes != nil || w.waiting != nil }

// Close gives the store a long file's last node. Only Finish or Reset may follow, at any
// time: if the store has been flushed meanwhile, Finish need not wait for it. It may flush the store if any extents are Waiting.
func (w *ContentWriter) Close() error {
	if err := w.addWaiting(); err != nil {
		return err
	}
	if w.node.records == 0 {
		return nil
	}
	err := w.close()
	w.inline, w.node = nil, writer{}
	return err
}

// Finish returns the file's content and size. For a long file it flushes the store, unless it has all its refs.
func (w *ContentWriter) Finish() (Content, int64, error) {
	if !w.IsLong() {
		return Content{Level: w.level, Extents: w.inline}, w.size, nil
	}
	if err := w.Close(); err != nil {
		return Content{}, 0, err
	}
	if slices.ContainsFunc(w.nodes, func(x *Extent) bool { return x.Ref.IsZero() }) {
		if err := w.store.Flush(); err != nil {
			return Content{}, 0, err
		}
	}
	above := &ContentWriter{store: w.store, level: w.level + 1}
	for _, x := range w.nodes {
		if err := above.Add(*x); err != nil {
			return Content{}, 0, err
		}
	}
	return above.Finish()
}
