package catalog

import (
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/kv"
)

// Removals yields the encoded refsets of the backups that were lately erased or redacted, or else
// of those that expired. Each is valid only until the next.
func Removals(r kv.Reader, erased bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for k, refs := range kv.ScanPrefix(r, retiredTable.key()) {
			gone := GetTombstone(r, vault.BackupID(k[prefixSize:]))
			if expired := gone != nil && gone.Erasure == nil; expired != erased && !yield(refs) {
				return
			}
		}
	}
}
