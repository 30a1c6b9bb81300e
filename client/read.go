package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"syscall"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

type (
	// Entry is a file, folder, link or device in a backup. Its Path is raw bytes, with
	// "/" between names; the top folder's is "". It must not be changed.
	Entry = tree.Entry
	// EntryKind is an Entry's type.
	EntryKind = tree.Kind
	// Change is a path at which two backups differ.
	Change = snapshot.Change
)

// The kinds of Entry.
const (
	File        = tree.File
	Dir         = tree.Dir
	Symlink     = tree.Symlink
	FIFO        = tree.FIFO
	CharDevice  = tree.CharDevice
	BlockDevice = tree.BlockDevice
)

// ReadOptions say what to read of a backup, and how urgently.
type ReadOptions struct {
	// Paths, if any, are the only files and folders to read. They are literal, and
	// relative to the backup's top or absolute on its source. One that is not there is NotFound.
	Paths []string
	// Exclude has patterns of what to leave out, as in a Filter. Delete spares that too.
	// Unmatched, if set, gets at the end each of them that has left nothing out.
	Exclude   []string
	Unmatched func(pattern string)
	// WithoutCases leaves out the files of open and retained erasure cases likewise. If it cannot be told which those are,
	// nothing is read. LeftOut, if set, then gets how many files that is, and the cases' references.
	WithoutCases bool
	LeftOut      func(files uint64, cases []string)
	// Critical asks the servers to serve this ahead of other restores. They do so only for the restore role and recovery credentials.
	Critical bool
	// BytesPerSecond limits the traffic, if it is not 0.
	BytesPerSecond int64
	// ParkedWAL lets WriteWAL read a file that is only parked. Without it, that fails as Unavailable.
	ParkedWAL bool
	// OneSiteWAL lets WriteWAL end the WAL while a site is silent, and so go without any segments that are parked there.
	OneSiteWAL bool
	// EndAtBranch lets WriteWAL end with the timeline that it is asked for, though the log goes on in another,
	// or may go on at a site that is away.
	EndAtBranch bool
	// AllWAL is for a recovery with no target. WriteWAL then also stops for the timeline of a recovery to an earlier moment.
	AllWAL bool
	// DataFolder is that of the server that recovers. WriteWAL then does not let the WAL end if the source's is another server's,
	// and takes the lack of a history file for no gap if the server has that file.
	DataFolder string
	// Opened, if set, gets the backup's listing before anything is read. It may be Incomplete.
	Opened func(*Listing)

	wasParked   bool   // see snapshot.Config
	prompt      bool   // likewise
	overwritten string // see snapshot.Snapshot.Omit
	deletes     bool   // what the backup lacks is deleted there
}

// Read gives each entry of a backup to visit, in path order, with a file's verified
// content. That can be read only during the call, and need not be. It reads ahead.
// If the backup is erased meanwhile, Read stops with NotFound.
func (c *Client) Read(ctx context.Context, id BackupID, options ReadOptions, visit func(e *Entry, content io.Reader) error) (failure error) {
	defer giveKind(&failure)
	return c.withSelection(ctx, id, options, func(s *snapshot.Snapshot, selection snapshot.Selection) error {
		return s.Stream(s.Entries(selection, false), visit)
	})
}

// WriteFile writes one file of a backup to w. The paths in options are not used.
// Each write begins before any erasure is acknowledged. One to an *os.File also ends by then, but on Windows.
func (c *Client) WriteFile(ctx context.Context, w io.Writer, id BackupID, path string, options ReadOptions) (failure error) {
	defer giveKind(&failure)
	options.Paths = []string{path}
	began := false
	err := c.withSelection(ctx, id, options, func(s *snapshot.Snapshot, selection snapshot.Selection) error {
		if s.Omitted.Has(selection[0], false) {
			return vault.Errorf(NotFound, "%q is among what is to be left out", path)
		}
		out := s.Output(w)
		return withKind(s.Stream(onlyFiles(s.Entries(selection, false)), func(_ *Entry, content io.Reader) error {
			written, err := io.Copy(out, content)
			began = written > 0
			return err
		}))
	})
	if KindOf(err) == NotFound && !began {
		return nothingWritten{err}
	}
	return err
}

// ErrNothingWritten is in an error of kind NotFound from WriteFile, if that came before the file's first byte.
var ErrNothingWritten = errors.New("nothing was written")

type nothingWritten struct{ error }

func (e nothingWritten) Unwrap() error { return e.error }

func (nothingWritten) Is(target error) bool { return target == ErrNothingWritten }

// withKind gives a kind to an error of a destination, which comes from the system and has none.
func withKind(err error) error {
	switch {
	case err == nil || errors.Is(err, KindOf(err)):
		return err
	case errors.Is(err, syscall.ENOSPC):
		return vault.Errorf(Full, "%w", err)
	}
	return vault.Errorf(Failed, "%w", err)
}

func onlyFiles(entries iter.Seq2[*Entry, error]) iter.Seq2[*Entry, error] {
	return func(yield func(*Entry, error) bool) {
		for e, err := range entries {
			if err == nil && e.Kind != File {
				err = vault.Errorf(Failed, "%q is a %s, not a file", e.Path, e.Kind)
			}
			if !yield(e, err) {
				return
			}
		}
	}
}

// WriteTar writes a backup to w as a POSIX (pax) archive. progress may be nil.
func (c *Client) WriteTar(ctx context.Context, w io.Writer, id BackupID, options ReadOptions, progress func(done, total uint64)) (failure error) {
	defer giveKind(&failure)
	return c.withSelection(ctx, id, options, func(s *snapshot.Snapshot, selection snapshot.Selection) error {
		return withKind(s.WriteTar(w, selection, progress))
	})
}

// Walk gives visit the entry at path and all that lies under it, in path order, and
// reads no content. If visit returns fs.SkipDir for a folder, it skips what is in it.
func (c *Client) Walk(ctx context.Context, id BackupID, path string, visit func(*Entry) error) (failure error) {
	defer giveKind(&failure)
	s, err := c.openBackup(ctx, id, ReadOptions{})
	if err != nil {
		return err
	}
	defer s.Close()
	return s.Walk(path, visit)
}

// Diff reports each path at which two backups differ, in order. It reads content only of files with holes.
func (c *Client) Diff(ctx context.Context, from, to BackupID, report func(Change) error) (failure error) {
	defer giveKind(&failure)
	before, err := c.openBackup(ctx, from, ReadOptions{})
	if err != nil {
		return err
	}
	defer before.Close()
	after, err := c.openBackup(ctx, to, ReadOptions{})
	if err != nil {
		return err
	}
	defer after.Close()
	return snapshot.Diff(before, after, report)
}

func (c *Client) withSelection(ctx context.Context, id BackupID, options ReadOptions, use func(*snapshot.Snapshot, snapshot.Selection) error) error {
	s, err := c.openBackup(ctx, id, options)
	if err != nil {
		return err
	}
	defer s.Close()
	selection, err := s.Select(options.Paths...)
	if err != nil {
		return s.Finish(err)
	}
	if err := use(s, selection); err != nil {
		return err
	}
	options.tellUnmatched(s)
	return nil
}

func (c *Client) openBackup(ctx context.Context, id BackupID, options ReadOptions) (*snapshot.Snapshot, error) {
	s, err := snapshot.Open(ctx, snapshot.Config{
		Cluster: c.cluster, Codec: c.codec, Cache: c.cache, Critical: options.Critical, BytesPerSecond: options.BytesPerSecond,
		WasParked: options.wasParked, Prompt: options.prompt,
	}, id)
	if err != nil {
		return nil, err
	}
	if err = checkNoMarker(s); err == nil {
		err = c.omit(ctx, s, options)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	if options.Opened == nil {
		return s, nil
	}
	listing, err := listingOf(s.Backup)
	if err != nil {
		s.Close()
		return nil, err
	}
	new(suspects).mark(ctx, c, listing, s.Manifest.GetImage())
	options.Opened(listing)
	return s, nil
}

func checkNoMarker(s *snapshot.Snapshot) error {
	if s.Manifest.GetObject().GetDeleteMarker() {
		return vault.Errorf(Failed, "backup %s is an S3 delete marker, and holds no object: take an earlier backup of that key", s.ID())
	}
	return nil
}
