package catalog

import (
	"bytes"
	"crypto/sha256"
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// furthestMoved bounds the search for an entry that a client names.
const furthestMoved = 1 << 16

// protects reports whether a trail's entry records a change to a backup's lock or holds, or to a case.
// The map has all other protections, and each node keeps a copy of that beside its mark.
func protects(entry []byte) bool {
	event := new(Event)
	if event.UnmarshalVTUnsafe(entry) != nil || event.Refused != "" {
		return false
	}
	switch event.Action {
	case "lock", "hold", "release", "reinstate":
		return len(event.Backup) > 0
	}
	return event.Action == "case open" || event.Action == "case close"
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

// ProtectsFrom reports whether a trail has such an entry at a number or, since entries may be moved to the end, after it.
func ProtectsFrom(r rsm.Reader, origin vault.Site, number uint64) bool {
	return ProtectionFrom(r, origin, number) != nil
}

// ProtectionFrom returns the digest of the first of those entries, or nil.
func ProtectionFrom(r rsm.Reader, origin vault.Site, number uint64) []byte {
	for entry := range Trail(r, origin, number-1) {
		if protects(entry) {
			return digestOf(entry)
		}
	}
	return nil
}

// HasProtection is ProtectsFrom for the one entry that has a digest. Another history may have used its number.
func HasProtection(r rsm.Reader, origin vault.Site, number uint64, digest []byte) bool {
	return hasProtection(r, origin, number, digest, furthestMoved)
}

// HasProtectionAnywhere is HasProtection, however far the entry has been moved.
func HasProtectionAnywhere(r rsm.Reader, origin vault.Site, number uint64, digest []byte) bool {
	return hasProtection(r, origin, number, digest, math.MaxInt)
}

func hasProtection(r rsm.Reader, origin vault.Site, number uint64, digest []byte, left int) bool {
	for entry := range Trail(r, origin, number-1) {
		if protects(entry) && bytes.Equal(digestOf(entry), digest) {
			return true
		}
		if left--; left == 0 {
			break
		}
	}
	return false
}

// digestOf leaves out what changes when an entry is moved.
func digestOf(entry []byte) []byte {
	event := decode[Event](entry)
	event.Number, event.Previous = 0, nil
	sum := sha256.Sum256(encode(event))
	return sum[:]
}
