// Package trouble tells whether a folder in which a write has failed still fails.
package trouble

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The file that Check writes and removes.
const (
	trialName  = "trial"
	trialBytes = 64 << 10
)

// Folder remembers that a write has failed.
type Folder struct{ suspect atomic.Bool }

// Note takes a write's outcome.
func (t *Folder) Note(err error) {
	if err != nil {
		t.suspect.Store(true)
	}
}

// Doubt has the next Check try the folder, although no write has failed.
func (t *Folder) Doubt() { t.suspect.Store(true) }

// Check returns why the folder cannot be written to. It touches the disk only from a failure until that has passed.
func (t *Folder) Check(fs vfs.FS, dir string) error {
	if !t.suspect.Load() {
		return nil
	}
	path := fs.PathJoin(dir, trialName)
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, trialBytes))
		err = errors.Join(err, file.SyncData(), file.Close())
		_ = fs.Remove(path) // another check may have done so
	}
	t.suspect.Store(err != nil)
	return err
}
