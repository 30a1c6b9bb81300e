//go:build !client

package main

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const lockPoll = 50 * time.Millisecond

// lockSecrets waits for any other command that may write the secrets, whose notes this one's would overwrite. unlock may
// be called twice. It goes on without a lock where it can make none, as in a folder that is only for reading.
func (a *app) lockSecrets(ctx context.Context, path string) (unlock func(), _ error) {
	if _, err := os.Stat(path); err != nil {
		return func() {}, nil //nolint:nilerr // none was given, or reading it fails next
	}
	// The secrets are replaced when they are saved, so their own file cannot hold the lock.
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"))
	if locked, err := lock.TryLock(); !locked && err == nil {
		a.note("waiting for another command that uses the secrets")
		if _, err := lock.TryLockContext(ctx, lockPoll); err != nil {
			return nil, err
		}
	}
	return func() { _ = lock.Unlock() }, nil
}
