package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

// The sync of a whole file system reports any write that has failed on it, whoever made it and however
// long ago. So its failure only raises a doubt, which the restore settles by checking its own files.

// syncVolume syncs a folder's whole file system. A failure that does not recur becomes the job's doubt.
func (j *job) syncVolume(folder handle) error {
	err := folder.syncAll()
	if err == nil {
		return nil
	}
	j.doubt.CompareAndSwap(nil, &err)
	return folder.syncAll() // a failed write is reported once, and a failed volume each time
}

// checkOwnWrites settles a doubt, if there is one, before the staged files get their names.
func (j *job) checkOwnWrites() error {
	doubt := j.doubt.Swap(nil)
	if doubt == nil {
		return nil
	}
	checks, ctx := errgroup.WithContext(j.snapshot.Context())
	checks.SetLimit(snapshot.Workers())
	for e, err := range j.snapshot.Entries(j.todo, true) {
		switch {
		case errors.Is(err, snapshot.ErrGap): // the stager has reported it
			continue
		case err != nil || ctx.Err() != nil:
			return cmp.Or(checks.Wait(), err, context.Cause(ctx))
		case e.Kind != tree.File || j.isLate(e.Path):
			continue
		}
		top, path := j.whereStaged(e.Path)
		j.atPath(top, path, func(in handle, name string, _ status) { // a file that was missed is not there
			file, err := in.openPresent(name)
			checks.Go(func() error {
				if err == nil {
					err = j.checkWritten(file, e, *doubt)
				} else {
					err = *doubt
				}
				if err != nil {
					return fmt.Errorf("write %q to the disk: %w", e.Path, err)
				}
				return nil
			})
		})
	}
	return checks.Wait()
}

// whereStaged returns the folder that holds a file until the renames, and its path there.
func (j *job) whereStaged(path string) (top handle, below string) {
	if j.present.of(path).kept != 0 {
		return j.root, path
	}
	for above, _ := tree.Split(path); above != ""; above, _ = tree.Split(above) {
		if v := j.volumes[above]; v != nil {
			return v.staging, path[len(above)+1:]
		}
	}
	return j.staging, path
}

// checkWritten closes the file. A sync reports its failed writes for as long as the kernel remembers the
// file. Once that has forgotten it, its pages are gone too, so reading it shows what the disk has.
func (j *job) checkWritten(file handle, e *tree.Entry, doubt error) error {
	defer func() { _ = file.close() }()
	if err := file.sync(); err != nil {
		return err
	}
	if !j.holdsAll(file, e) {
		return cmp.Or(context.Cause(j.snapshot.Context()), doubt)
	}
	return nil
}
