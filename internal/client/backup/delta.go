package backup

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/fetch"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// A delta's bases are whole chunks, so there are no chains.
const maxBases = 4

// under returns the earlier chunks that overlap a place in the file.
func (n *nearby) under(offset, length int64) (old []tree.Extent) {
	for _, set := range n {
		if set == nil {
			continue
		}
		set.once.Do(set.prepare)
		i, _ := slices.BinarySearch(set.ends, offset+1)
		for ; i < len(set.extents) && set.ends[i]-set.extents[i].Length < offset+length; i++ {
			if !set.extents[i].IsHole() {
				old = append(old, set.extents[i])
			}
		}
	}
	return old
}

// deltas settles the chunks whose delta takes under half their room, and returns their patches that are to be sent.
func (s *splitter) deltas(lacking []want) map[*pending][]want {
	var under []tree.Extent
	for _, w := range lacking {
		under = append(under, w.under...)
	}
	lists, err := tree.Fragments(s.ctx, s.parent.chunks.Tree, under)
	if s.check(err); err != nil || len(under) == 0 {
		return nil
	}
	bases, wanted := make([][]vault.Pointer, len(lacking)), []fetch.Want(nil)
	for i, w := range lacking {
		for _, old := range w.under {
			whole := []tree.Extent{old}
			if old.IsSplit() {
				whole, lists = lists[0].Extents[:len(lists[0].Extents)-1], lists[1:]
			}
			for _, base := range whole {
				if len(bases[i]) < maxBases && !slices.Contains(bases[i], base.Pointer) {
					bases[i], wanted = append(bases[i], base.Pointer), append(wanted, fetch.Want{Ref: base.Ref, Size: base.Size})
				}
			}
		}
	}
	fetched, err := s.parent.chunks.Get(s.ctx, wanted)
	toSend := map[*pending][]want{}
	for i := 0; i < len(lacking) && err == nil; i++ {
		if len(bases[i]) > 0 {
			err = s.delta(lacking[i], bases[i], fetched, toSend)
		}
	}
	s.check(err)
	return toSend
}

func (s *splitter) delta(w want, bases []vault.Pointer, fetched *fetch.Batch, toSend map[*pending][]want) (err error) {
	var dictionary []byte
	var parts []*pending
	for _, base := range bases {
		if dictionary, err = fetched.Open(s.ctx, dictionary, &base); err != nil {
			return err
		}
		parts = append(parts, &pending{Pointer: base})
	}
	patch, err := chunk.Patch(dictionary, w.bytes)
	if err != nil || 2*len(patch) > len(s.Codec.Seal(nil, &w.Key, w.bytes)) || !w.form.CompareAndSwap(undecided, storedSplit) {
		return err
	}
	adopted, isNew := s.recent.adopt(&vault.Pointer{Key: s.Codec.Key(patch), Size: uint32(len(patch))}, neverSplit)
	if toSend[w.pending] = nil; isNew {
		toSend[w.pending] = []want{{adopted, append(w.bytes[:0], patch...)}}
	}
	w.fragments = append(parts, adopted)
	w.settled.Done()
	return nil
}
