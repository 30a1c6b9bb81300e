package tree

import (
	"context"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A split chunk is stored as several fragments, so that a later edit replaces only the fragments that it touches.
// Each fragment is sealed under its own key, as any chunk is. The file's list still has one extent for the whole chunk:
//
//	X node:  chunk | split chunk: its usual key, and a pointer | chunk
//	                                                    |
//	F node:                            fragment | fragment | fragment
//
// So equal files have equal Chunks, however they are stored. Only an X node of level 0 can hold a split chunk.

const (
	// MaxUnsplitBytes is the size up to which no file but a stream holds split chunks.
	MaxUnsplitBytes = 3 << 20
	// maxFragments is the most that one chunk is split into.
	maxFragments = 64
	// One call of Fetch asks for at most this many lists of fragments.
	maxFetchLists = 1024
	// A fragment's record has a ref of up to 19 bytes, a key, and a size of up to 4.
	maxFragmentListBytes = headerSize + maxFragments*(19+uint32(len(vault.ChunkKey{}))+4)
	// A writer holds up to this many extents that wait for the refs of their lists.
	maxWaitingExtents = 32 << 10
)

// IsSplit reports whether the extent points to a list of fragments, and not to its bytes.
func (x *Extent) IsSplit() bool { return x.Whole != nil }

func isSplit(x Extent) bool { return x.IsSplit() }

// partSplit parts the split chunks from the other extents.
func partSplit(extents []Extent) (others, split []Extent) {
	if !slices.ContainsFunc(extents, isSplit) {
		return extents, nil
	}
	for _, x := range extents {
		if x.IsSplit() {
			split = append(split, x)
		} else {
			others = append(others, x)
		}
	}
	return others, split
}

// ChunkKey returns the key of the extent's bytes, whether it is split or not.
func (x *Extent) ChunkKey() vault.ChunkKey {
	if x.IsSplit() {
		return *x.Whole
	}
	return x.Key
}

// IsFragmentList reports whether a node is one. They are too small and too many to be worth caching.
func IsFragmentList(node []byte) bool { return len(node) > 1 && node[1] == fragmentNode }

// Fragments returns the fragments of each split chunk among some extents.
func Fragments(ctx context.Context, fetch Fetch, extents []Extent) (lists []Content, err error) {
	_, split := partSplit(extents)
	for some := range slices.Chunk(split, maxFetchLists) {
		loaded, err := loadExtents(ctx, fetch, some, 0)
		if err != nil {
			return nil, err
		}
		lists = append(lists, loaded...)
	}
	return lists, nil
}

// expand returns the extents with each split chunk replaced by its fragments.
func expand(ctx context.Context, fetch Fetch, extents []Extent) ([]Extent, error) {
	lists, err := Fragments(ctx, fetch, extents)
	if len(lists) == 0 {
		return extents, err
	}
	stored := make([]Extent, 0, len(extents)+len(lists)*len(lists[0].Extents))
	for _, x := range extents {
		if x.IsSplit() {
			stored, lists = append(stored, lists[0].Extents...), lists[1:]
		} else {
			stored = append(stored, x)
		}
	}
	return stored, nil
}

// expandAll is expand for a whole file. From each split chunk on, it gathers enough of them for one call of Fetch.
func expandAll(ctx context.Context, fetch Fetch, chunks iter.Seq2[Extent, error]) iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		var gathered []Extent
		flush := func() (more bool) {
			stored, err := expand(ctx, fetch, gathered)
			gathered = gathered[:0]
			if err != nil {
				yield(Extent{}, err)
				return false
			}
			return !slices.ContainsFunc(stored, func(x Extent) bool { return !yield(x, nil) })
		}
		for x, err := range chunks {
			if err != nil {
				if flush() {
					yield(Extent{}, err)
				}
				return
			}
			gathered = append(gathered, x)
			if (!gathered[0].IsSplit() || len(gathered) == maxFetchLists) && !flush() {
				return
			}
		}
		flush()
	}
}

// AddSplit appends a chunk with this key, which is stored as the fragments.
func (w *ContentWriter) AddSplit(key vault.ChunkKey, fragments []vault.Pointer) error {
	x, list := &Extent{Whole: &key}, &w.fragments
	list.start(fragmentNode, 0)
	for _, fragment := range fragments {
		list.listed(&Extent{Pointer: fragment}, 0)
		x.Length += int64(fragment.Size)
	}
	if err := w.store.Add(list.finish(), &x.Pointer); err != nil {
		return err
	}
	return w.wait(x)
}

// Waiting returns how many extents the writer holds until the store is flushed.
func (w *ContentWriter) Waiting() int { return len(w.waiting) }

func (w *ContentWriter) wait(x *Extent) error {
	w.waiting = append(w.waiting, x)
	if len(w.waiting) < maxWaitingExtents {
		return nil
	}
	return w.addWaiting()
}

func (w *ContentWriter) addWaiting() error {
	if slices.ContainsFunc(w.waiting, func(x *Extent) bool { return x.IsSplit() && x.Ref.IsZero() }) {
		if err := w.store.Flush(); err != nil {
			return err
		}
	}
	waiting := w.waiting
	w.waiting = nil
	for _, x := range waiting {
		if err := w.Add(*x); err != nil {
			return err
		}
	}
	return nil
}
