package backup

import (
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A long file's earlier chunks are held in pages of this many, three pages at a time.
const pageExtents = 32 << 10

// chunkSet finds chunks among some of a file's earlier extents.
type chunkSet struct {
	extents []tree.Extent
	end     int64 // where in the file they end
	once    sync.Once
	index   map[uint64]int32 // by the key's first bytes
	ends    []int64          // of each extent
}

// place is one of a set's extents, or none.
type place struct {
	set   *chunkSet
	index int
}

func (p place) extent() *tree.Extent {
	if p.set == nil || p.index >= len(p.set.extents) {
		return nil
	}
	return &p.set.extents[p.index]
}

func (s *chunkSet) find(key *vault.ChunkKey) place {
	if s == nil {
		return place{}
	}
	s.once.Do(s.prepare)
	if i, ok := s.index[binary.LittleEndian.Uint64(key[:])]; ok && s.extents[i].ChunkKey() == *key {
		return place{s, int(i)}
	}
	return place{}
}

func (s *chunkSet) prepare() {
	s.index, s.ends = make(map[uint64]int32, len(s.extents)), make([]int64, len(s.extents))
	for i := range s.extents {
		key := s.extents[i].ChunkKey()
		s.index[binary.LittleEndian.Uint64(key[:])] = int32(i)
	}
	end := s.end
	for i := len(s.extents) - 1; i >= 0; i-- {
		s.ends[i] = end
		end -= s.extents[i].Length
	}
}

// nearby is the earlier chunks before, at and after a place in a file. One that
// has moved further is still found by the cluster's index.
type nearby [3]*chunkSet

func (n *nearby) find(key *vault.ChunkKey) place {
	for _, i := range [...]int{1, 2, 0} {
		if found := n[i].find(key); found.set != nil {
			return found
		}
	}
	return place{}
}

// hintFor returns what the earlier version suggests about a new chunk at a place in the file, and counts the edit.
func (n *nearby) hintFor(offset, length int64, edits *editCounts) splitHint {
	hint, replaces := unknownPast, false
	for _, set := range n {
		if set == nil {
			continue
		}
		set.once.Do(set.prepare)
		i, _ := slices.BinarySearch(set.ends, offset+1)
		for ; i < len(set.extents) && set.ends[i]-set.extents[i].Length < offset+length; i++ {
			old := &set.extents[i]
			replaces = replaces || !old.IsHole()
			if !old.IsHole() && old.Length == length && set.ends[i] == offset+length {
				hint = firstEdit
				edits.small.Add(1)
			}
			if old.IsSplit() {
				hint = overSplit
			}
		}
	}
	if replaces {
		edits.all.Add(1)
	}
	return hint
}

// earlier follows a file's earlier version as the new one is read.
type earlier struct {
	pages nearby
	next  func() (tree.Content, error, bool) // nil once all is read
	stop  func()
	of    *parent
}

func (p *parent) earlier(ctx context.Context, old *tree.Entry) (e earlier) {
	switch {
	case old == nil || len(old.Content.Extents) == 0:
	case old.Content.Level == 0:
		e.pages[1] = &chunkSet{extents: p.inheritable(old.Content.Extents), end: old.Size}
	default:
		e.of = p
		e.next, e.stop = iter.Pull2(p.lists(ctx, old))
		e.pages[1] = e.page(0)
		e.pages[2] = e.page(e.pages[1].end)
	}
	return e
}

// at returns the chunks around an offset, which must not go back.
func (e *earlier) at(offset int64) nearby {
	for e.next != nil && offset >= e.pages[1].end {
		e.pages = nearby{e.pages[1], e.pages[2], e.page(e.pages[2].end)}
	}
	return e.pages
}

func (e *earlier) page(start int64) *chunkSet {
	page := &chunkSet{end: start}
	for e.next != nil && len(page.extents) < pageExtents {
		part, err, ok := e.next()
		if err != nil || !ok {
			e.close()
		} else if part.Level == 0 {
			page.extents = append(page.extents, e.of.inheritable(part.Extents)...)
		}
	}
	for i := range page.extents {
		page.end += page.extents[i].Length
	}
	return page
}

func (e *earlier) close() {
	if e.next != nil {
		e.stop()
		e.next = nil
	}
}
