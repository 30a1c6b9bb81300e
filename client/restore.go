package client

import (
	"context"
	"errors"

	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/client/snapshot"
)

// RestoreOptions adjust Restore. The functions are never called at the same time.
type RestoreOptions struct {
	ReadOptions
	// Overwrite allows a destination that is not empty. What the backup does not hold stays.
	// Chunks that its files hold already are not fetched, and a file that is right in every way is left alone.
	Overwrite bool
	// Delete is Overwrite, and afterwards removes what the backup shows not to have existed. It spares what the
	// backup excluded, skipped or could not read, and other mounts. After a path was missed it removes nothing.
	Delete bool
	// AnyFolder lets Delete make a copy of the backup's top out of a folder that is none yet.
	AnyFolder bool
	// Confirm is asked before Delete goes by a backup that has no full record of what it left out.
	// Unless it is set and returns nil, nothing is changed.
	Confirm func() error
	// DryRun changes nothing, and tells Changed what would.
	DryRun bool
	// NumericOwners keeps the saved numbers of owners and groups, whatever their names are here.
	NumericOwners bool
	// Changed gets each path that is removed or that Delete spares, and in a dry run each that would change.
	Changed func(action Action, path string)
	// Progress gets the bytes done so far, and their total if that is known.
	Progress func(done, total uint64)
	// Missed gets each path that could not be restored, or in a dry run would not be.
	Missed func(path string, why error)

	// See restore.Options.
	onlyAlike, onlyAdd bool
	keep               string
}

type (
	// Restored is what a restore did.
	Restored = restore.Result
	// Shortfall counts restored entries that lack some metadata, and gives an example.
	Shortfall = restore.Shortfall
	// Action is what a restore does at a path.
	Action = restore.Action
)

// ErrPathsMissed is in the error of a restore, or a dry run, that came to its end without some paths,
// or without some of their metadata.
var ErrPathsMissed = restore.ErrPathsMissed

// The actions.
const (
	Added    = restore.Added
	Replaced = restore.Replaced
	Adjusted = restore.Adjusted
	Deleted  = restore.Deleted
	Spared   = restore.Spared
)

// Restore makes the folder dest a copy of a backup. Nothing appears there until all
// is fetched and verified, and the backup is known not to have been erased.
//
// If ctx ends or the cluster is lost, what was fetched stays in a hidden folder in
// dest, what was already in place stays there, and the same call resumes.
// If the backup is gone, that folder is removed
// and the error is NotFound. If some paths cannot be restored, the rest are, and the
// error says so; it is Damaged if their data is lost, and Unavailable if a site that is
// out of reach may have all of it.
func (c *Client) Restore(ctx context.Context, id BackupID, dest string, options RestoreOptions) (_ Restored, failure error) {
	defer giveKind(&failure)
	s, err := c.openBackup(ctx, id, options.readFor(dest))
	if KindOf(err) == NotFound && !options.DryRun {
		err = restore.Discard(dest, id, err)
	}
	if err != nil {
		return Restored{}, err
	}
	defer s.Close()
	return restoreSnapshot(s, dest, options)
}

func (o RestoreOptions) readFor(dest string) ReadOptions {
	if o.Overwrite || o.Delete {
		o.overwritten, o.deletes = dest, o.Delete
	}
	return o.ReadOptions
}

func restoreSnapshot(s *snapshot.Snapshot, dest string, options RestoreOptions) (Restored, error) {
	if options.Overwrite || options.Delete {
		if err := checkFolderMarker(s.Manifest.GetObject().GetKey(), dest); err != nil {
			return Restored{}, err
		}
	}
	result, err := restore.Run(s, dest, restore.Options{
		Paths: options.Paths, Overwrite: options.Overwrite, Progress: options.Progress, Missed: options.Missed,
		OnlyAlike: options.onlyAlike, OnlyAdd: options.onlyAdd,
		Delete: options.Delete, Confirm: options.Confirm, DryRun: options.DryRun, NumericOwners: options.NumericOwners, Changed: options.Changed,
		Keep: options.keep, AnyFolder: options.AnyFolder,
	})
	if err == nil || errors.Is(err, ErrPathsMissed) {
		options.tellUnmatched(s)
	}
	return result, withKind(err)
}

// DiscardErased removes from dest what interrupted restores have left of backups that
// are now gone. It returns nil if there is nothing of the kind, and else says which.
func (c *Client) DiscardErased(ctx context.Context, dest string) (gone error) {
	defer giveKind(&gone)
	for _, id := range restore.Staged(dest) {
		if s, err := c.openBackup(ctx, id, ReadOptions{}); err == nil {
			s.Close()
		} else if KindOf(err) == NotFound {
			gone = restore.Discard(dest, id, err)
		}
	}
	return gone
}

// Unfinished takes the error of a restore to dest, whose backup was chosen by some options. If what is in the way is
// a stopped restore of the backup that those still chose when it stopped, it returns that backup. Otherwise nil.
// So it is always with At or Normal, which are asked for because the backup's date matters.
func (c *Client) Unfinished(ctx context.Context, dest string, chosenBy NewestOptions, refusal error) *Listing {
	if !errors.Is(refusal, restore.ErrNotEmpty) || !chosenBy.At.IsZero() || chosenBy.Normal {
		return nil
	}
	for _, id := range restore.Staged(dest) {
		var found bool
		if chosenBy.At, found = restore.StoppedAt(dest, id); !found {
			continue
		}
		if chosen, err := c.Newest(ctx, chosenBy); err == nil && chosen.ID == id {
			return chosen
		}
	}
	return nil
}
