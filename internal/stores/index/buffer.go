package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// maxCopies bounds the refs that one entry remembers.
const maxCopies = 4096

// entry is every stored copy of one chunk. The zero entry has none.
type entry struct {
	winner vault.Ref   // the copy that uploads are told to use
	losers []vault.Ref // never changed in place
}

func (e entry) has(ref vault.Ref) bool { return e.winner == ref || slices.Contains(e.losers, ref) }

// with adds a copy, which wins only if it is the first.
func (e entry) with(ref vault.Ref) entry {
	switch {
	case e.winner.IsZero():
		return entry{winner: ref}
	case ref.IsZero() || e.has(ref) || len(e.losers) >= maxCopies:
		return e
	}
	return entry{e.winner, append(slices.Clip(e.losers), ref)}
}

// without removes a copy. If that was the winner, the oldest loser succeeds it.
func (e entry) without(ref vault.Ref) entry {
	if at := slices.Index(e.losers, ref); at >= 0 {
		return entry{e.winner, slices.Concat(e.losers[:at], e.losers[at+1:])}
	}
	switch {
	case e.winner != ref:
		return e
	case len(e.losers) == 0:
		return entry{}
	}
	return entry{e.losers[0], e.losers[1:]}
}

// ledBy makes a copy the winner.
func (e entry) ledBy(ref vault.Ref) entry {
	if rest := e.without(ref); e.winner != ref && !rest.winner.IsZero() {
		return entry{ref, append([]vault.Ref{rest.winner}, rest.losers...)}
	}
	return e.with(ref)
}

// buffer holds changes that are not on disk yet. Its large map has no pointers
// for the garbage collector to follow.
type buffer struct {
	winners map[vault.ChunkID]vault.Ref // zero for a deletion
	losers  map[vault.ChunkID][]vault.Ref
}

func newBuffer() *buffer {
	return &buffer{map[vault.ChunkID]vault.Ref{}, map[vault.ChunkID][]vault.Ref{}}
}

func (b *buffer) get(id *vault.ChunkID) (e entry, found bool) {
	if b == nil {
		return entry{}, false
	}
	if e.winner, found = b.winners[*id]; found {
		e.losers = b.losers[*id]
	}
	return e, found
}

func (b *buffer) set(id *vault.ChunkID, old, e entry) {
	if b.winners[*id] = e.winner; len(e.losers) > 0 {
		b.losers[*id] = e.losers
	} else if len(old.losers) > 0 {
		delete(b.losers, *id)
	}
}

type change struct {
	id     vault.ChunkID
	winner vault.Ref
}

// sorted deals the changes out by partition first, which leaves little to compare.
func (b *buffer) sorted() []change {
	ends := make([]int32, partitions+1)
	for id := range b.winners {
		ends[int(partitionOf(id[:]))+1]++
	}
	for p := range partitions {
		ends[p+1] += ends[p]
	}
	changes := make([]change, len(b.winners))
	for id, winner := range b.winners {
		p := partitionOf(id[:])
		changes[ends[p]] = change{id, winner}
		ends[p]++
	}
	var start int32
	for _, end := range ends[:partitions] {
		slices.SortFunc(changes[start:end], func(a, b change) int {
			if order := cmp.Compare(binary.BigEndian.Uint64(a.id[:]), binary.BigEndian.Uint64(b.id[:])); order != 0 {
				return order
			}
			return bytes.Compare(a.id[:], b.id[:])
		})
		start = end
	}
	return changes
}
