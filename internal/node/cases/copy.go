package cases

import (
	"bytes"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Copies yields commands that merge all that r holds into another site's cases (R8).
func Copies(r rsm.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, stored := range rsm.ScanPrefix(r, caseKey("")) {
			if !yield(bytes.Clone(stored)) {
				return
			}
		}
		prefix := []byte{byte(rsm.Cases), 'b'}
		for k := range rsm.ScanPrefix(r, prefix) {
			id := len(k) - len(vault.BackupID{})
			command, _ := encode(&api.Case{Reference: string(k[len(prefix) : id-1]), Backups: [][]byte{k[id:]}}) // no field can fail
			if !yield(command) {
				return
			}
		}
	}
}
