package client

import (
	"context"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/archive"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// ArchiveFolder reads an archive, and needs no cluster. It is safe for concurrent use.
type ArchiveFolder struct {
	*Archive
	// Cluster is the fingerprint of the cluster whose two sites have signed it. Anyone can seal files to a public key,
	// and make up a cluster to sign them, so compare this or the Digest with what its writing printed.
	Cluster string

	reader *archive.Reader
}

// ArchiveFindings is what Verify has found.
type ArchiveFindings = archive.Findings

// OpenArchive checks an archive's index against its signatures. Close the result.
func OpenArchive(dir string, key *ArchiveKey) (_ *ArchiveFolder, failure error) {
	defer giveKind(&failure)
	reader, err := archive.Open(dir, key)
	if err != nil {
		return nil, err
	}
	sealed := reader.Seal.Archive.Sealed()
	sealed.State = api.Archive_WRITTEN
	return &ArchiveFolder{Archive: archiveOf(sealed), Cluster: reader.Cluster, reader: reader}, nil
}

// ConfirmArchive reports whether the cluster has written this very archive. A master secret that has been
// replaced can still seal one, so after a rotation only the cluster can vouch for it (R32). It knows only the last
// archive of each name. An import takes its record from the seal, so no archive that has been imported is confirmed.
func (c *Client) ConfirmArchive(ctx context.Context, folder *ArchiveFolder) (confirmed bool, failure error) {
	defer giveKind(&failure)
	known, err := c.Archives(ctx)
	isThis := func(a *Archive) bool { return a.Digest == folder.Digest && a.Imported.IsZero() }
	return slices.ContainsFunc(known, isThis), err
}

// Close closes its files.
func (f *ArchiveFolder) Close() { f.reader.Close() }

// List yields its backups, as they were when it was written. If some cannot be listed, an error comes last.
func (f *ArchiveFolder) List() (results iter.Seq2[*Listing, error]) {
	defer giveKinds(&results)
	return func(yield func(*Listing, error) bool) {
		var lost error
		for e, err := range f.reader.Entries() {
			if err != nil {
				lost = err
			} else if !yield(archivedListing(e), nil) {
				return
			}
		}
		if lost != nil {
			yield(nil, lost)
		}
	}
}

func archivedListing(e *archive.Entry) *Listing {
	l, _ := listingOf(e.Listing()) // the reader has checked its ID
	l.Suspect = e.Flagged
	choose.SetDetails(l, choose.DetailsOf(e.Manifest))
	return l
}

// Verify reads every byte, and checks that each backup is whole. If it finds damage, the findings come with an error of kind Damaged.
func (f *ArchiveFolder) Verify(ctx context.Context, progress func(done, total uint64)) (_ *ArchiveFindings, failure error) {
	defer giveKind(&failure)
	found, err := f.reader.Verify(ctx, progress)
	if err != nil {
		return nil, err
	}
	if len(found.Problems) > 0 {
		return found, vault.Errorf(Damaged, "archive %q is damaged: %d of its %d backups can be restored whole",
			f.Name, found.Backups-uint64(len(found.Damaged)), f.Backups)
	}
	return found, nil
}

// Restore is a Client's, for the archive's backup whose ID starts with a prefix.
func (f *ArchiveFolder) Restore(ctx context.Context, prefix, dest string, options RestoreOptions) (_ BackupID, _ Restored, failure error) {
	defer giveKind(&failure)
	if prefix == "" || options.WithoutCases {
		return BackupID{}, Restored{}, vault.Errorf(Invalid, "an archive's restore needs a backup's ID, and knows of no cases")
	}
	e, err := f.reader.Find(prefix)
	if err != nil {
		return BackupID{}, Restored{}, err
	}
	s, err := f.reader.Snapshot(ctx, e)
	if err != nil {
		return e.ID(), Restored{}, err
	}
	defer s.Close()
	if err := checkNoMarker(s); err != nil {
		return e.ID(), Restored{}, err
	}
	if err := s.Omit(options.Exclude, nil, options.readFor(dest).overwritten, options.Paths); err != nil {
		return e.ID(), Restored{}, err
	}
	if options.Opened != nil {
		options.Opened(archivedListing(e))
	}
	result, err := restoreSnapshot(s, dest, options)
	return e.ID(), result, err
}
