package client

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/source"
	"github.com/lockvault/lockvault/internal/client/source/fssnap"
)

// Snapshot is a file or folder as it is at one moment. The backup takes a snapshot of its file system, saves that
// under the path's own name, and removes it. It needs root on Linux, and btrfs, or ext4 or XFS on LVM,
// or an administrator on Windows.
// btrfs stops no writer, so files that are written meanwhile count as torn: see TrustSyncs.
func Snapshot(path string) Input { return Input{paths: []string{path}, takeSnapshot: true} }

// SnapshotAs is a snapshot that the caller has taken, saved as if it were the live path.
func SnapshotAs(snapshot, path string) Input {
	return Input{paths: []string{path}, snapshot: &snapshot}
}

// openDisk opens the input's paths, or the caller's snapshot of them.
func (in Input) openDisk(filter Filter) (*source.Disk, error) {
	if in.isHistory {
		return source.OpenHistory(*in.snapshot, in.paths[0], filter)
	}
	if in.snapshot != nil {
		return source.OpenSnapshot(*in.snapshot, in.paths[0], filter)
	}
	return source.OpenDisk(in.paths, filter)
}

// taken turns a Snapshot into a SnapshotAs, and tells the job of its busy files. It leaves other input as it is.
// Call remove after the backup.
func (in Input) taken(job *backup.Job, trustSyncs bool) (_ Input, remove func(), err error) {
	if !in.takeSnapshot {
		return in, func() {}, nil
	}
	path := in.paths[0]
	warn := func(err error) {
		if job.Note != nil {
			job.Note(Note{Kind: NoteWarning, Path: path, Reason: err.Error()})
		}
	}
	snapshot, err := fssnap.Take(path, trustSyncs, warn)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return in, nil, vault.Errorf(NotFound, "cannot back up %s: %v", path, err)
	case err != nil:
		return in, nil, vault.Errorf(Failed, "cannot take a snapshot of %s: %v; to save one of your own, use --as", path, err)
	}
	job.Busy = snapshot.Busy
	return SnapshotAs(snapshot.Path, path).Checked(in.check), func() {
		if err := snapshot.Remove(); err != nil {
			warn(fmt.Errorf("its snapshot could not be removed, so the next backup will try again: %w", err))
		}
	}, nil
}
