package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/backup"
	"github.com/lockvault/lockvault/internal/client/disk"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/nbd"
)

// Image is one file with the given name, which holds a whole disk: a block device, an image file, or an NBD export at
// an address such as nbd://host/export or nbd+unix:///export?socket=path. Only a file's holes are not read.
// A disk that cannot be read whole, or is seen to change meanwhile, fails the backup.
func Image(name, disk string) Input { return Input{name: name, image: &backup.Image{Name: disk}} }

// ChangedImage is Image for an NBD export with a QEMU dirty bitmap that has every write since a backup. If since is the
// whole ID of the job's last backup, and the bitmap's name contains it or TrustBitmap is set, it reads only the dirty ranges
// and a thirtieth of the rest. On any doubt it reads everything, and says why in a note.
// If that thirtieth shows a write that the bitmap lacks, the earlier backups become Suspect.
func ChangedImage(name, export, bitmap, since string) Input {
	return Input{name: name, image: &backup.Image{Name: export, Bitmap: bitmap, Since: since}}
}

// IsDisk reports whether a destination is for RestoreImage: a block device or an NBD address.
func IsDisk(dest string) bool { return disk.IsDisk(dest) }

// run runs a job, and opens its disk if it has one.
func (c *Client) run(ctx context.Context, job *backup.Job) (_ *backup.Result, err error) {
	image := job.Image
	if job.Once {
		return c.runOnce(ctx, job)
	}
	if image == nil {
		return backup.Run(ctx, job)
	}
	if image.Bitmap != "" && !nbd.IsAddress(image.Name) {
		return nil, vault.Errorf(Invalid, "only an NBD export can have a dirty bitmap")
	}
	image.Reader, err = disk.Open(ctx, image.Name, image.Bitmap)
	if err != nil {
		return nil, diskError("cannot back up", image.Name, err)
	}
	defer image.Close()
	flags := &imageFlags{client: c, source: job.Source, mayPark: job.Park}
	image.IsFlagged, image.Flag = flags.has, flags.add
	return backup.RunImage(ctx, job)
}

func diskError(what, name string, err error) error {
	kind := Failed
	if inner, ok := errors.AsType[*fs.PathError](err); ok {
		err = inner.Err
	}
	switch {
	case errors.Is(err, nbd.ErrAddress):
		kind = Invalid
	case errors.Is(err, fs.ErrNotExist) && !nbd.IsAddress(name):
		kind = NotFound
	}
	return vault.Errorf(kind, "%s %s: %v", what, name, err)
}

// RestoreImage writes a backup's only file, or the one that options.Paths names, to the start of a block device or an
// NBD export, with its zeros. It returns the file's size. Unless options.Overwrite is set, that part of the disk must be blank.
//
// Unlike Restore it stages nothing, so after an error the disk may hold a part of the file.
func (c *Client) RestoreImage(ctx context.Context, id BackupID, dest string, options RestoreOptions) (size int64, err error) {
	defer giveKind(&err)
	if options.Delete || options.DryRun || options.NumericOwners {
		return 0, vault.Errorf(Invalid, "--delete, --dry-run and --numeric-owner are for a restore to a folder")
	}
	err = c.withSelection(ctx, id, options.ReadOptions, func(s *snapshot.Snapshot, selection snapshot.Selection) error {
		file, err := onlyFile(s, selection)
		if err != nil {
			return s.Finish(err)
		}
		size = file.Size
		target, err := disk.OpenForWriting(s, dest)
		if err != nil {
			return cmp.Or(context.Cause(s.Context()), diskError("cannot restore to", dest, err))
		}
		defer target.Close()
		if err := checkTarget(ctx, target, size, options.Overwrite); err != nil {
			return cmp.Or(context.Cause(s.Context()), diskError("cannot restore to", dest, err))
		}
		progress := func(done int64) {
			if options.Progress != nil {
				options.Progress(uint64(done), uint64(size))
			}
		}
		return s.Stream(func(yield func(*Entry, error) bool) { yield(file, nil) }, func(_ *Entry, content io.Reader) error {
			return disk.Fill(s.Context(), target, content.(disk.Content), size, progress)
		})
	})
	return size, withKind(err)
}

func onlyFile(s *snapshot.Snapshot, selection snapshot.Selection) (file *Entry, err error) {
	for e, err := range s.Entries(selection, false) {
		switch {
		case err != nil:
			return nil, err
		case e.Kind == tree.File && file != nil:
			return nil, vault.Errorf(Invalid, "a disk takes one file, and the backup has several: name one with --path")
		case e.Kind == tree.File:
			file = e
		}
	}
	if file == nil {
		return nil, vault.Errorf(NotFound, "there is no file to restore")
	}
	return file, nil
}

func checkTarget(ctx context.Context, target disk.Writer, size int64, overwrite bool) error {
	if target.Size() < size {
		return vault.Errorf(Failed, "it has %d bytes, and the image has %d", target.Size(), size)
	}
	if overwrite {
		return nil
	}
	blank, err := disk.IsBlank(ctx, target, 0, size)
	if err == nil && !blank {
		return errors.New("it is not blank: use --overwrite to restore over what is there")
	}
	return err
}
