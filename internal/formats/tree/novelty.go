package tree

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// Two trees are compared by their chunks' keys, since equal bytes may be stored twice, or whole in one tree and split in
// the other. Refs only save work: a node or a chunk whose ref both trees reach is not looked at. No file's data is read.

// maxComparedKeys bounds the memory that a comparison takes, to about 40 MB.
const maxComparedKeys = 1 << 21

// LostAndFound is the folder that a new volume has.
const LostAndFound = "lost+found"

// Novelty counts what a tree has that an earlier backup lacks. Names, times and modes count for nothing.
type Novelty struct {
	// Bytes are those of its files that are in new chunks, and Files are the files that have any.
	Bytes, Files uint64
}

// Surveyed is a tree that is known to be sound.
type Surveyed struct {
	Root vault.Pointer
	// Refs need not have the root, nor a draft's new chunks and nodes.
	Refs  refset.Set
	Fetch Fetch
	// Draft is set if it is one.
	Draft *Draft
	held  *held
}

// Within reports whether the tree has no chunk beyond some refs, and so nothing that a tree with those refs lacks.
func (t Surveyed) Within(refs refset.Set) bool {
	return (t.Draft == nil || t.Draft.chunks() == 0) && refs.Covers(t.Refs)
}

// Chunks returns how many distinct ones the tree reaches.
func (t Surveyed) Chunks() int {
	if t.Draft != nil {
		return t.Refs.Len() + t.Draft.chunks() + t.Draft.Len() - 1
	}
	return t.Refs.Len()
}

// Baseline is what some earlier trees are known to have.
type Baseline struct {
	refs []refset.Set
	keys *keySample // may be nil
}

// ByRefs returns a baseline that knows no keys. What is beyond it is at least what the tree with those refs lacks.
func ByRefs(refs refset.Set) Baseline { return Baseline{refs: []refset.Set{refs}} }

// sharing tells the refs that other trees have.
type sharing struct {
	sets  []refset.Set
	draft *Draft // may be nil
}

func (s sharing) has(ref vault.Ref) bool {
	ref = s.draft.resolve(ref)
	return slices.ContainsFunc(s.sets, func(refs refset.Set) bool { return refs.Has(ref) })
}

// setCursor answers for a set, and looks a pack up only once for a run of its refs.
type setCursor struct {
	set   refset.Set
	pack  vault.PackID
	slots refset.Slots
}

// cursor returns a quick way to tell most of what is shared.
func (s sharing) cursor() setCursor {
	if len(s.sets) == 0 {
		return setCursor{}
	}
	return setCursor{set: s.sets[0]}
}

func (c *setCursor) has(ref vault.Ref) bool {
	if ref.Pack != c.pack {
		c.pack, c.slots = ref.Pack, c.set[ref.Pack]
	}
	return c.slots.Has(ref.Slot)
}

// BaselineOf reads what some earlier trees have and this one does not share with them.
func (t Surveyed) BaselineOf(ctx context.Context, earlier ...Surveyed) (Baseline, error) {
	b := Baseline{keys: &keySample{keys: map[uint64]struct{}{}, highest: math.MaxUint64, most: maxComparedKeys}}
	for _, one := range earlier {
		gone := &difference{ctx: ctx, Surveyed: one, shared: sharing{sets: []refset.Set{t.Refs}}, isNew: b.keys.add}
		if _, err := gone.count(); err != nil {
			return b, err
		}
		b.refs = append(b.refs, one.Refs)
	}
	return b, nil
}

// NewSince counts what a tree has that none of some earlier ones has.
func (t Surveyed) NewSince(ctx context.Context, earlier ...Surveyed) (Novelty, error) {
	return t.NewAmong(ctx, nil, earlier...)
}

// NewAmong is NewSince for only those files whose paths count. It asks about one path at a time. With nil, all count.
// A draft's new chunk may be a copy of one that it shares, and counts until the draft is told where that is.
func (t Surveyed) NewAmong(ctx context.Context, counts func(path string) (bool, error), earlier ...Surveyed) (Novelty, error) {
	b, err := t.BaselineOf(ctx, earlier...)
	if err != nil {
		return Novelty{}, err
	}
	return t.beyond(ctx, b, counts)
}

// NewBeyond is the second half of NewSince.
func (t Surveyed) NewBeyond(ctx context.Context, b Baseline) (Novelty, error) {
	return t.beyond(ctx, b, nil)
}

func (t Surveyed) beyond(ctx context.Context, b Baseline, counts func(path string) (bool, error)) (Novelty, error) {
	added := &difference{ctx: ctx, Surveyed: t, shared: sharing{b.refs, t.Draft}, isNew: b.keys.lacks, counts: counts}
	return added.count()
}

// keySample is a set of keys. If they are too many, it keeps the lowest.
type keySample struct {
	keys    map[uint64]struct{}
	highest uint64
	most    int
	lacked  bool
}

func (s *keySample) add(key vault.ChunkKey) bool {
	if short := binary.BigEndian.Uint64(key[:]); short <= s.highest {
		s.keys[short] = struct{}{}
	}
	if len(s.keys) > s.most {
		s.highest /= 2
		maps.DeleteFunc(s.keys, func(short uint64, _ struct{}) bool { return short > s.highest })
	}
	return true
}

// lacks answers for a key outside the sample as it did for the last one inside, which mostly lies in the same file.
func (s *keySample) lacks(key vault.ChunkKey) bool {
	if s == nil {
		return true
	}
	if short := binary.BigEndian.Uint64(key[:]); short <= s.highest {
		_, has := s.keys[short]
		s.lacked = !has
	}
	return s.lacked
}

// difference goes through the part of a tree that another does not share.
type difference struct {
	Surveyed
	ctx    context.Context
	shared sharing
	counts func(path string) (bool, error) // may be nil

	mu sync.Mutex // guards the rest
	// isNew is asked about each chunk there. If it says so of a split one, it is asked about the fragments.
	isNew func(vault.ChunkKey) bool
	// under has the new bytes under each node of extents that has been read, since files may share those.
	under map[vault.Ref]uint64
	total Novelty
}

func (d *difference) count() (Novelty, error) {
	d.under = map[vault.Ref]uint64{}
	if d.counts != nil {
		err := d.Unshared(d.ctx, d.shared.has, d.file)
		return d.total, err
	}
	root, err := loadRootBy(d.ctx, d.Fetch, d.held.skim, d.Root)
	if err != nil {
		return Novelty{}, err
	}
	if root.level == 0 {
		err = d.files(root.skimmed)
		return d.total, err
	}
	work := newWorkers(d.ctx)
	err = d.descend(work, root)
	err = cmp.Or(work.group.Wait(), err)
	return d.total, err
}

// descend reads inner nodes itself, and leaves the leaves to the workers.
func (d *difference) descend(work workers, n *node) error {
	if n.level == 0 {
		return d.files(n.skimmed)
	}
	unshared := n.childrenBeyond(d.shared.has)
	for len(unshared) > 0 && work.running.Err() == nil {
		some := nextChildren(unshared)
		unshared = unshared[len(some):]
		read := func() error {
			nodes, err := loadChildrenBy(d.ctx, d.Fetch, d.held.skim, some, n.level)
			for i := 0; i < len(nodes) && err == nil; i++ {
				err = d.descend(work, nodes[i])
			}
			return err
		}
		if n.level == 1 && !d.held.hasChildren(some) {
			work.start(read)
		} else if err := read(); err != nil {
			return err
		}
	}
	return d.ctx.Err()
}

func (d *difference) files(leaf *skimmed) error {
	known := d.shared.cursor()
	for content := range leaf.contents {
		if slices.ContainsFunc(content.Extents, func(x Extent) bool { return !known.has(x.Ref) }) {
			if err := d.add(content); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *difference) file(e *Entry) error {
	if counts, err := d.counts(e.Path); !counts || err != nil {
		return err
	}
	return d.add(e.Content)
}

func (d *difference) add(file Content) error {
	bytes, err := d.newBytes(file)
	if bytes > 0 {
		d.mu.Lock()
		d.total.Bytes, d.total.Files = d.total.Bytes+bytes, d.total.Files+1
		d.mu.Unlock()
	}
	return err
}

func (d *difference) newBytes(c Content) (uint64, error) {
	bytes, lists, uses := d.sift(c)
	for len(lists) > 0 {
		some := lists[:min(len(lists), maxFetchLists)]
		if c.Level > 0 {
			some = nextExtents(lists)
		}
		lists = lists[len(some):]
		parts, err := d.held.loadExtents(d.ctx, d.Fetch, some, c.Level)
		if err != nil {
			return 0, err
		}
		for i, part := range parts {
			below, err := d.newBytes(part)
			if err != nil {
				return 0, err
			}
			bytes += below * uses[some[i].Ref]
			if c.Level > 0 {
				d.mu.Lock()
				d.under[some[i].Ref] = below
				d.mu.Unlock()
			}
		}
	}
	return bytes, nil
}

// sift returns the new bytes that some extents are known to stand for, and the extents whose nodes must be read,
// with how often each occurs.
func (d *difference) sift(c Content) (bytes uint64, lists []Extent, uses map[vault.Ref]uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range c.Extents {
		x := &c.Extents[i]
		if x.IsHole() || d.shared.has(x.Ref) || c.Level == 0 && !d.isNew(x.ChunkKey()) {
			continue
		}
		if c.Level == 0 && !x.IsSplit() {
			bytes += uint64(x.Length)
		} else if below, read := d.under[x.Ref]; read {
			bytes += below
		} else {
			lists = append(lists, *x)
		}
	}
	if len(lists) > 0 {
		uses = map[vault.Ref]uint64{}
		lists = slices.DeleteFunc(lists, func(x Extent) bool {
			uses[x.Ref]++
			return uses[x.Ref] > 1
		})
	}
	return bytes, lists, uses
}

// HasContents reports whether a tree has more in a folder than an empty LostAndFound.
func (r *Reader) HasContents(folder string) (bool, error) {
	_ = r.Seek(folder) // Next repeats its error
	for {
		entry, err := r.Next()
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		if entry.Path != folder && entry.Path != Join(folder, LostAndFound) {
			return Within(entry.Path, folder), nil
		}
	}
}
