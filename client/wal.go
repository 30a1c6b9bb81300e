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
// contents fails as Locked. A source with no segment at all is Failed. If source is "", it is the credential's own.
func (c *Client) WriteWAL(ctx context.Context, to io.Writer, source, name string, options ReadOptions) error {
	if source == "" {
		source = c.OwnSource()
	}
	if source == "" {
		return vault.Errorf(Invalid, "give the source that holds the WAL")
	}
	err := c.writeOnce(ctx, to, source, name, options)
	if KindOf(err) != NotFound || !wal.IsSegment(name) && !wal.IsHistory(name) {
		return err
	}
	parked, parkedErr := c.parkedNames(ctx, source) // first, since they may be committed meanwhile
	stored, listErr := c.streamNames(ctx, &api.ListRequest{Source: source})
	stored, listErr = append(stored, parked...), cmp.Or(listErr, parkedErr)
	if listErr != nil {
		return vault.Errorf(Unavailable, "WAL file %s is not stored, and later ones cannot be ruled out: %v", name, listErr.Error())
	}
	if wal.IsSegment(name) && !slices.ContainsFunc(stored, wal.IsSegment) {
		return vault.Errorf(Failed, "source %q holds no WAL segment at all: check its name", source)
	}
	later, listErr := wal.After(name, stored, func(history string) (string, error) {
		var text strings.Builder
		err := c.writeOnce(ctx, &text, source, history, options)
		return text.String(), err
	})
	switch {
	case listErr != nil:
		return vault.Errorf(Unavailable, "WAL file %s is not stored, and later timelines cannot be ruled out: %v", name, listErr.Error())
	case later == "":
		return err
	}
	// A server that still runs may have archived both since the first look.
	if err = c.writeOnce(ctx, to, source, name, options); KindOf(err) != NotFound {
		return err
	}
	return vault.Errorf(Damaged, "the WAL has a gap: source %q lacks %s, and has the later %s", source, name, later)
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

// streamNames returns the names of all of a source's streams, or fails if one cannot be read.
func (c *Client) streamNames(ctx context.Context, request *api.ListRequest) (names []string, _ error) {
	for l, err := range c.merge(ctx, request, c.detailedPage(true)) {
		if err != nil {
			return nil, err
		}
		if l.Details != nil && len(l.Details.Paths) == 1 {
			names = append(names, l.Details.Paths[0])
		}
	}
	return names, nil
}
