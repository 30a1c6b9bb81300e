package catalog

import (
	"bytes"
	"crypto/sha256"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// protects reports whether a trail's entry records a change to a backup's lock, keep or holds, to a case, or to
// records that only cell 0 keeps. Each node has a copy of all other protections beside its mark.
func protects(entry []byte) bool {
	event := new(Event)
	if event.UnmarshalVTUnsafe(entry) != nil || event.Refused != "" {
		return false
	}
	event, _ = event.Original() // a mark may know it by this number
	switch event.Action {
	case "lock", "keep", "amend", "hold", "release", "reinstate":
		return len(event.Backup) > 0
	case "case open", "case close", "case reopen", "case include", "case rule-out":
		return true
	}
	return event.Protects
}

// LastProtection returns the number of the last such entry after one and up to another, or 0.
func LastProtection(r rsm.Reader, origin vault.Site, after, upTo uint64) uint64 {
	for n := upTo; n > after; n-- {
		if protects(TrailEntry(r, origin, n)) {
			return n
		}
	}
	return 0
}

// Protections yields the number and the digest of each such entry from one number up to another.
func Protections(r rsm.Reader, origin vault.Site, from, upTo uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		number := from
		for entry := range Trail(r, origin, from-1) {
			if number > upTo || protects(entry) && !yield(number, digestOf(entry)) {
				return
			}
			number++
		}
	}
}

// Unmoved returns how many entries of a site's own trail keep their places if it takes these from its twin's copy.
func Unmoved(r rsm.Reader, own vault.Site, entries [][]byte) uint64 {
	unmoved, _ := TrailEnd(r, own)
	for _, entry := range entries {
		event := new(Event)
		if event.UnmarshalVTUnsafe(entry) == nil && event.Number > 0 && event.Number <= unmoved && !bytes.Equal(TrailEntry(r, own, event.Number), entry) {
			unmoved = event.Number - 1
		}
	}
	return unmoved
}

// digestOf leaves out what changes when an entry is moved.
func digestOf(entry []byte) []byte {
	event, _ := decode[Event](entry).Original()
	event.Number, event.Previous = 0, nil
	sum := sha256.Sum256(encode(event))
	return sum[:]
}
