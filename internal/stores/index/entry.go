package index

import (
	"crypto/subtle"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// maxCopies bounds the refs that one entry remembers.
const maxCopies = 4096

// entry is every stored copy of one chunk. The zero entry has none.
type entry struct {
	winner vault.Ref   // the copy that uploads are told to use
	losers []vault.Ref // never changed in place
	// winningSlots is how many slots of the winner's pack, from the first, are known to have won their races.
	winningSlots uint16
}

func (e entry) has(ref vault.Ref) bool { return e.winner == ref || slices.Contains(e.losers, ref) }

func (e entry) isOnly(ref vault.Ref) bool { return e.winner == ref && len(e.losers) == 0 }

func (e entry) count() int {
	if e.winner.IsZero() {
		return 0
	}
	return 1 + len(e.losers)
}

// toggle flips the bits of each ref in sum. After two entries, that leaves the one ref in which they differ.
func (e entry) toggle(sum *[vault.RefSize]byte) {
	var raw [vault.RefSize]byte
	subtle.XORBytes(sum[:], sum[:], e.winner.Append(raw[:0]))
	for _, ref := range e.losers {
		subtle.XORBytes(sum[:], sum[:], ref.Append(raw[:0]))
	}
}

// with adds a copy, which wins only if it is the first.
func (e entry) with(ref vault.Ref) entry {
	switch {
	case e.winner.IsZero():
		return entry{winner: ref}
	case ref.IsZero() || e.has(ref) || len(e.losers) >= maxCopies:
		return e
	}
	return entry{e.winner, append(slices.Clip(e.losers), ref), e.winningSlots}
}

// without removes a copy. If that was the winner, the oldest loser succeeds it.
func (e entry) without(ref vault.Ref) entry {
	if at := slices.Index(e.losers, ref); at >= 0 {
		return entry{e.winner, slices.Concat(e.losers[:at], e.losers[at+1:]), e.winningSlots}
	}
	switch {
	case e.winner != ref:
		return e
	case len(e.losers) == 0:
		return entry{}
	}
	return entry{winner: e.losers[0], losers: e.losers[1:]}
}

// ledBy makes a copy the winner.
func (e entry) ledBy(ref vault.Ref) entry {
	if rest := e.without(ref); e.winner != ref && !rest.winner.IsZero() {
		return entry{winner: ref, losers: append([]vault.Ref{rest.winner}, rest.losers...)}
	}
	return e.with(ref)
}
