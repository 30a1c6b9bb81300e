package client

import (
	"cmp"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/wal"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// WriteWAL writes one file of a PostgreSQL server's archived WAL, which a source holds as streams under their own names.
//
// It fails as NotFound only if the archive ends before that file. A segment that is missing from the middle
// fails as Damaged, and so does a missing history file that hides stored timelines. A name that is stored with two
// contents fails as Locked. A source with no segment at all is Failed, and so is a timeline's end from which the log
// has branched, unless options.EndAtBranch is set. While a site is silent, a missing segment may be parked there,
// and fails as Unavailable unless options.OneSiteWAL is set. If source is "", it is the credential's own.
func (c *Client) WriteWAL(ctx context.Context, to io.Writer, source, name string, options ReadOptions) (failure error) {
	defer giveKind(&failure)
	if source == "" {
		source = c.OwnSource()
	}
	if source == "" {
		return vault.Errorf(Invalid, "give the source that holds the WAL")
	}
	err := c.writeOnce(ctx, to, source, name, options)
	if KindOf(err) != NotFound || !wal.IsSegment(name) && !wal.IsHistory(name) || wal.HasHistory(options.DataFolder, name) {
		return err
	}
	parked, heardBoth, parkedErr := c.parkedNames(ctx, source) // first, since they may be committed meanwhile
	stored, unparked, listErr := c.streamNames(ctx, &api.ListRequest{Source: source})
	committed := stored
	stored, listErr = append(stored, parked...), cmp.Or(listErr, parkedErr)
	if listErr != nil {
		return vault.Errorf(Unavailable, "WAL file %s is not stored, and later ones cannot be ruled out: %v", name, listErr.Error())
	}
	if wal.IsSegment(name) && !slices.ContainsFunc(stored, wal.IsSegment) {
		return vault.Errorf(Failed, "source %q holds no WAL segment at all: check its name", source)
	}
	if wal.IsSegment(name) && !heardBoth && !options.OneSiteWAL {
		return vault.Errorf(Unavailable, "WAL file %s is not stored here, and may be parked at the site that does not answer: "+
			"bring that back, or give --one-site to go on without it", name)
	}
	archive := c.walArchive(ctx, source, stored, options)
	if options.ParkedWAL && !heardBoth {
		if err := checkFollows(archive, name); err != nil {
			return err
		}
		if err := checkNoTurns(archive, name, append(parked, unparked...)); err != nil && !options.EndAtBranch {
			return err
		}
	}
	next, listErr := archive.After(name)
	switch {
	case listErr != nil:
		return vault.Errorf(Unavailable, "WAL file %s is not stored, and later timelines cannot be ruled out: %v", name, listErr.Error())
	case next.Later == "" && next.Partial == "" && len(next.Branches) == 0:
		if wal.IsSegment(name) && !options.EndAtBranch {
			return cmp.Or(c.checkSameServer(ctx, source, committed, options), err)
		}
		return err
	}
	// A server that still runs may have archived both since the first look.
	switch err = c.writeOnce(ctx, to, source, name, options); {
	case KindOf(err) != NotFound:
		return err
	case next.Later != "":
		return vault.Errorf(Damaged, "the WAL has a gap: source %q lacks %s, and has the later %s", source, name, next.Later)
	case !options.EndAtBranch:
		return errBranches(name, next)
	case next.Partial == "":
		return err
	}
	if err = c.writeOnce(ctx, to, source, next.Partial, options); KindOf(err) == NotFound {
		return vault.Errorf(Unavailable, "%s was removed while it was being read", next.Partial)
	}
	return err
}

// checkFollows is for a recovery that takes parked segments, while a site is away. If it has come further than the
// segments that are in reach, that site has given it the last one, and may have more.
func checkFollows(archive wal.Archive, name string) error {
	switch beyond, err := archive.EndsShortOf(name); {
	case err != nil:
		return vault.Rekind(Unavailable, err)
	case beyond:
		return vault.Errorf(Unavailable, "WAL file %s and the one before it may be parked at the site that does not answer: "+
			"to go on without that site, leave out --parked", name)
	}
	return nil
}

// checkNoTurns is for the same case. A hole before a segment that was parked shows that the sites took turns.
func checkNoTurns(archive wal.Archive, name string, everParked []string) error {
	switch after, err := archive.AfterHole(name); {
	case err != nil:
		return vault.Rekind(Unavailable, err)
	case slices.Contains(everParked, after):
		return vault.Errorf(Unavailable, "WAL file %s may be parked at the site that does not answer, like the one before %s: "+
			"to end here all the same, give --end-at-branch", name, after)
	}
	return nil
}

// checkSameServer fails if the last segment among a source's names is another server's. Its WAL would then seem to end at once.
func (c *Client) checkSameServer(ctx context.Context, source string, names []string, options ReadOptions) error {
	if options.DataFolder == "" {
		return nil
	}
	system := wal.SystemOf(options.DataFolder)
	segments := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !wal.IsSegment(name) })
	if system == nil || len(segments) == 0 {
		return nil
	}
	const advice = "to end there all the same, give --end-at-branch"
	var header wal.Header
	if err := c.writeOnce(ctx, &header, source, segments[len(segments)-1], options); err != nil {
		return vault.Errorf(Unavailable, "cannot tell whose WAL source %q holds: %v; %s", source, err.Error(), advice)
	}
	if !header.IsOf(system) {
		return vault.Errorf(Failed, "the last WAL of source %q is another server's, or from after a pg_upgrade: check its name; %s", source, advice)
	}
	return nil
}

func errBranches(name string, next wal.Sequel) error {
	if len(next.Branches) == 0 {
		return vault.Errorf(Failed, "the WAL branches at %s, and only that segment's start is stored: to replay that and end there, give --end-at-branch", name)
	}
	return vault.Errorf(Failed, "the WAL branches: %s is not stored, and the log goes on in the timelines %v. "+
		"To follow the newest, set recovery_target_timeline = %d. If it does not descend from this base backup, start from an earlier one. "+
		"To go without them, give --end-at-branch",
		name, next.Branches, slices.Max(next.Branches))
}

func (c *Client) walArchive(ctx context.Context, source string, names []string, options ReadOptions) wal.Archive {
	return wal.Archive{
		Names: names, ToTheEnd: options.AllWAL,
		Read: func(name string) (string, error) {
			var text strings.Builder
			err := c.writeOnce(ctx, &text, source, name, options)
			return text.String(), err
		},
		Size: func(name string) (uint64, error) {
			saved, err := c.Newest(ctx, NewestOptions{Source: source, Stream: name, Parked: options.ParkedWAL})
			if err != nil {
				return 0, err
			}
			return saved.LogicalBytes, nil
		},
	}
}

// writeOnce writes the one content of a name. If it fails as NotFound, it has written nothing.
func (c *Client) writeOnce(ctx context.Context, to io.Writer, source, name string, options ReadOptions) error {
	saved, err := c.Newest(ctx, NewestOptions{Source: source, Stream: name, Once: true, Parked: options.ParkedWAL})
	if err != nil {
		return err
	}
	err = c.WriteFile(ctx, to, saved.ID, name, options)
	if KindOf(err) == NotFound {
		return vault.Errorf(Unavailable, "backup %s of %s was removed while it was being read", saved.ID, name)
	}
	return err
}

// streamNames returns the names of all of a source's streams, and of those that had been parked. It fails if one cannot be read.
func (c *Client) streamNames(ctx context.Context, request *api.ListRequest) (names, unparked []string, _ error) {
	for l, err := range c.merge(ctx, request, c.detailedPage(true)) {
		if err != nil {
			return nil, nil, err
		}
		if l.Details == nil || len(l.Details.Paths) != 1 {
			continue
		}
		names = append(names, l.Details.Paths[0])
		if !l.Unparked.IsZero() {
			unparked = append(unparked, l.Details.Paths[0])
		}
	}
	return names, unparked, nil
}
