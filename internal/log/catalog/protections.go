package catalog

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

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
	for entry := range Trail(r, origin, number-1) {
		if protects(entry) {
			return true
		}
	}
	return false
}
