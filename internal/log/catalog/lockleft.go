package catalog

import (
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// LockLeft returns for how long this site will yet refuse a removal because of a backup's lock, given the date that its clocks have passed (R13).
func LockLeft(r rsm.Reader, id vault.BackupID, passed int64) time.Duration {
	lock := liveBackup(r, id).GetLock()
	if lock == nil {
		return 0
	}
	return max(time.UnixMilli(lock.Until+1).Sub(time.UnixMilli(passed)), lock.left(r, Now(r)))
}
