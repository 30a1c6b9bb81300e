package catalog

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// LockLeft returns for how long this site will yet refuse a removal because of a backup's lock, given the date that its clocks have passed (R13).
func LockLeft(r rsm.Reader, id vault.BackupID, passed int64) time.Duration {
	const lockField, goneField = 11, 22
	var lock *Period
	// A report asks both sites about every locked backup, so the rest of the record is not decoded.
	for number, value := range fieldsOf(r.Get(keyFor(r, backupTable).id(id))) {
		switch number {
		case lockField:
			encoded, _ := protowire.ConsumeBytes(value)
			lock = decode[Period](encoded)
		case goneField:
			return 0
		}
	}
	if lock == nil {
		return 0
	}
	return max(time.UnixMilli(lock.Until+1).Sub(time.UnixMilli(passed)), lock.left(r, Now(r)))
}
