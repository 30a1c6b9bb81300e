package compare

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/guard"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/policy"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// A policy may want to expire a backup for a later one that was never compared with it: one of another line, or one that
// brought its date along. This file makes that comparison. Files that were deleted do not count, only those that the
// later backup has missed: on a mount that was gone, in a named folder that was empty, or where it could not read (R17).

// Witnesses returns the first few of some later backups that together lack nothing of an earlier one, or nil.
func (s *Service) Witnesses(ctx context.Context, b *catalog.Backup, candidates []*catalog.Backup) (found []*catalog.Backup, err error) {
	err = guard.Run(func() error { // a client wrote the trees
		found, err = s.witnesses(ctx, b, candidates)
		return err
	})
	return found, err
}

func (s *Service) witnesses(ctx context.Context, b *catalog.Backup, candidates []*catalog.Backup) (found []*catalog.Backup, failure error) {
	earlier, err := s.openWhole(ctx, b)
	if err != nil {
		return nil, err
	}
	var lacked policy.Omissions // by all that have been found
	for _, candidate := range candidates {
		files, serves, err := s.lackedBy(ctx, candidate, earlier)
		if failure = cmp.Or(failure, err); err != nil || !serves {
			continue
		}
		if found == nil {
			lacked = files
		}
		found = append(found, candidate)
		if lacked = slices.DeleteFunc(lacked, func(tag uint32) bool { return !slices.Contains(files, tag) }); len(lacked) == 0 {
			return found, nil
		}
	}
	return nil, failure
}

// lackedBy returns the single files of an earlier backup that a later one could not save whole.
// That one does not serve if it lacks more, or is another job's.
func (s *Service) lackedBy(ctx context.Context, record *catalog.Backup, earlier *openBackup) (files policy.Omissions, serves bool, _ error) {
	later, err := s.openWhole(ctx, record)
	if err != nil || !later.manifest.ContinuesJob(earlier.manifest) {
		return nil, false, err
	}
	if lost, err := later.lacksNamedFolderOf(earlier); lost || err != nil {
		return nil, false, err
	}
	if lost, err := later.lacksMountOf(ctx, earlier); lost || err != nil {
		return nil, false, err
	}
	n := Newcomer{Surveyed: later.tree, Source: later.Source, Manifest: later.manifest, Incomplete: later.Incomplete}
	l := losses{open: s.unread(n)}
	if n.Manifest.MoreUnread {
		if hides, err := s.mayHideFrom(ctx, n, l.open, nil, earlier); hides || err != nil {
			return nil, false, err
		}
	}
	err = l.seekIn(ctx, earlier, n)
	return slices.Concat(l.smallFiles, l.torn), len(l.gaps) == 0, err
}

// namedPlaces returns where the backup's named paths are in its tree.
func (b *openBackup) namedPlaces() (places []string) {
	for _, named := range b.manifest.NamedPaths() {
		if place, found := placeOf(b.manifest, strings.Trim(api.Slashed(named), "/")); found {
			places = append(places, place)
		}
	}
	return places
}

// lacksNamedFolderOf reports whether b has nothing in a named folder in which an earlier backup has something.
func (b *openBackup) lacksNamedFolderOf(earlier *openBackup) (bool, error) {
	theirs, ours := earlier.namedPlaces(), b.namedPlaces()
	if len(ours) != len(theirs) { // otherwise they differ only in their dates
		ours = theirs
	}
	for i := range theirs {
		if lost, err := b.lacksContents(ours[i], earlier, theirs[i]); lost || err != nil {
			return lost, err
		}
	}
	return b.lacksContents("", earlier, "")
}

// hidesEmptiedFolder reports whether b would have been refused for an emptied folder, had its line's last backup been
// readable then. Its record must go on showing a break in the chain, or it would prove that nothing is lacking.
func (s *Service) hidesEmptiedFolder(ctx context.Context, b *openBackup, last *catalog.Backup) (bool, error) {
	if !b.Suspect || last == nil || !last.Line().Same(b.Line()) {
		return false, nil
	}
	earlier := &openBackup{Backup: last}
	if err := s.openTree(ctx, earlier); err != nil {
		return false, err
	}
	return b.lacksNamedFolderOf(earlier)
}

func (b *openBackup) lacksContents(folder string, earlier *openBackup, itsFolder string) (bool, error) {
	has, err := b.reader.HasContents(folder)
	if has || err != nil {
		return false, err
	}
	return earlier.reader.HasContents(itsFolder)
}

// lacksMountOf reports whether an earlier backup has files from a mount under its named paths, which b did not find mounted.
// The trees mark every mount point, whereas a manifest has room for only so many.
func (b *openBackup) lacksMountOf(ctx context.Context, earlier *openBackup) (lost bool, _ error) {
	if earlier.Tracked && !earlier.HasMounts {
		return false, nil
	}
	named := earlier.namedPlaces()
	err := earlier.tree.Unshared(ctx, b.tree.Refs.Has, func(e *tree.Entry) error {
		leadsToNamed := func(place string) bool { return tree.Within(place, e.Path) }
		if lost || !e.ChangeTime.Equal(tree.MountPoint) || slices.ContainsFunc(named, leadsToNamed) {
			return nil
		}
		now, err := b.reader.Lookup(e.Path)
		switch {
		case err != nil && vault.KindOf(err) != vault.NotFound:
			return err
		case e.Kind != tree.Dir:
			lost = err != nil || !now.ChangeTime.Equal(tree.MountPoint)
			return nil
		case err == nil && now.ChangeTime.Equal(tree.MountPoint): // an empty file system may have taken its place
			lost, err = b.lacksContents(e.Path, earlier, e.Path)
		default:
			lost, err = earlier.reader.HasContents(e.Path)
		}
		return err
	})
	return lost, err
}
