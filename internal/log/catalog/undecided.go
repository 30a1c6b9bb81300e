package catalog

import (
	"math"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Undecided counts the changes that a home has logged, and whose decision it has yet to hear.
type Undecided struct {
	Commits  uint64 // Totals counts these backups already
	Removals uint64
	Copies   uint64 // the backups that redactions among the removals will make, and the parked ones among those removed
}

// CountUndecided reads every outstanding intent.
func CountUndecided(r rsm.Reader) (count Undecided) {
	for _, raw := range rsm.ScanPrefix(r, intentTable.key()) {
		switch in := decode[Intent](raw); {
		case in.Decided:
		case in.Action == Action_COMMIT:
			count.Commits++
		case in.Action.removes():
			if count.Removals++; in.Copy != nil || in.Parked {
				count.Copies++
			}
		}
	}
	return count
}

// UndecidedAmong returns the sequence numbers of those of this home's undecided commits and changes that matter.
// The backup is nil for an intent that has none.
func UndecidedAmong(r rsm.Reader, matters func(*Backup, *Intent) bool) map[vault.BackupID]uint64 {
	undecided := map[vault.BackupID]uint64{}
	for _, o := range Intents(r, math.MaxInt) {
		if !o.Intent.Decided && matters(liveBackup(r, o.ID), o.Intent) {
			undecided[o.ID] = o.Intent.Sequence
		}
	}
	return undecided
}
