package client

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// seriesWindow is how far a recovery looks back for the other things that a source saves. It covers a monthly backup.
const seriesWindow = 65 * 24 * time.Hour

// newestThatSaved returns a source's newest backup that names a path or stream which matches a pattern.
func (c *Client) newestThatSaved(ctx context.Context, source, pattern string, at time.Time) (*Listing, error) {
	all, err := c.listAll(ctx, &api.ListRequest{Source: source, Until: milliOf(at)})
	if err != nil {
		return nil, err
	}
	passed := map[uint32]bool{}
	for _, l := range slices.Backward(all) {
		if passed[l.Series] {
			continue
		}
		details, err := c.detailsOf(ctx, l)
		if err != nil || details.names(pattern) {
			return l, err
		}
		// The names within a series differ only by their dates.
		passed[l.Series] = l.Series != 0 && len(details.Paths) > 0 && !slices.ContainsFunc(details.Paths, mayHoldDate.MatchString)
	}
	return nil, vault.Errorf(NotFound, "no such backup: source %q has none of %q by then%s", source, pattern, c.unheardNote())
}

var mayHoldDate = regexp.MustCompile(`\d{4}`)

// detailsOf returns empty details for a backup that has been removed meanwhile.
func (c *Client) detailsOf(ctx context.Context, l *Listing) (*Details, error) {
	details := new(Details)
	for found, err := range c.merge(ctx, &api.ListRequest{IdPrefix: l.ID.String()}, c.detailedPage(true)) {
		if err != nil {
			return nil, err
		}
		details = cmp.Or(found.Details, details)
	}
	return details, nil
}

func (d *Details) names(pattern string) bool {
	return slices.ContainsFunc(d.Paths, func(path string) bool { return path == pattern || api.MatchSource(pattern, path) })
}

// otherSeries looks at the recent backups of other paths that came before l. It returns the last, or nil, and the last
// of each series that is saved in turn with l's. A single backup on the side is no such series, nor is one that l's has replaced.
func (c *Client) otherSeries(ctx context.Context, l *Listing) (last *Listing, inTurn map[uint32]*Listing, _ error) {
	recent, err := c.listAll(ctx, &api.ListRequest{
		Source: l.Source, Since: milliOf(l.Created.Add(-seriesWindow)), Until: milliOf(l.Created),
	})
	seen, inTurn := map[uint32]bool{}, map[uint32]*Listing{}
	for _, earlier := range recent {
		if earlier.Series != 0 && earlier.Series != l.Series {
			last = earlier
			if seen[earlier.Series] && seen[l.Series] {
				inTurn[earlier.Series] = earlier
			}
		}
		seen[earlier.Series] = true
	}
	return last, inTurn, err
}

// checkOneSeries refuses a pattern, which may be empty, that takes in other series which are saved in turn with l's.
// With no pattern it also returns the last backup of other paths, if there is one.
func (c *Client) checkOneSeries(ctx context.Context, l *Listing, pattern string) (beside *Listing, _ error) {
	last, inTurn, err := c.otherSeries(ctx, l)
	for _, other := range inTurn {
		details, err := c.detailsOf(ctx, other)
		if err != nil {
			return nil, err
		}
		if pattern == "" || details.names(pattern) {
			return nil, vault.Errorf(Invalid, `it saves several things, such as %q: give it a step with "saved" for each`, details.Top)
		}
	}
	if pattern == "" {
		beside = last
	}
	return beside, err
}

// CheckRollback is for a backup that was chosen only by its date, and is to overwrite dest. It fails if that is not the
// backup's own place, and the caller may well have meant another of the things that the source saves.
func (c *Client) CheckRollback(ctx context.Context, l *Listing, dest string) error {
	last, inTurn, err := c.otherSeries(ctx, l)
	if last == nil {
		return err
	}
	own, ownErr := c.detailsOf(ctx, l)
	other, err := c.detailsOf(ctx, last)
	if err != nil || ownErr != nil {
		return cmp.Or(ownErr, err)
	}
	// The restore itself judges a destination that holds what the backup saved.
	ownPlace := slices.ContainsFunc(own.Paths, func(path string) bool { return liesIn(path, dest) })
	if ownPlace || len(inTurn) == 0 && !sameFile(other.Top, dest) {
		return nil
	}
	return vault.Errorf(Failed, "the newest backup is of %q, but the source has also saved %q, so nothing was changed: "+
		`give an ID, such as %s for the first or %s for the second, or "saved" in a plan`, own.Top, other.Top, l.ID, last.ID)
}

// liesIn reports whether a path of this machine is folder, or lies under it. A stream's name lies nowhere.
func liesIn(path, folder string) bool {
	parent := filepath.Dir(path)
	return filepath.IsAbs(path) && (sameFile(path, folder) || parent != path && liesIn(parent, folder))
}

func sameFile(a, b string) bool {
	first, err := os.Stat(a)
	second, _ := os.Stat(b)
	return err == nil && os.SameFile(first, second)
}

// NewerParked returns the newest parked backup of l's source that was made after l and not after at, which may be zero.
// It serves only for advice, so it also returns nil if it gets no answer.
func (c *Client) NewerParked(ctx context.Context, l *Listing, at time.Time) *Listing {
	parked, _ := c.listAll(ctx, &api.ListRequest{Source: l.Source, Parked: true, Since: milliOf(l.Created), Until: milliOf(at)})
	if len(parked) == 0 {
		return nil
	}
	return parked[len(parked)-1]
}

func (c *Client) listAll(ctx context.Context, request *api.ListRequest) (all []*Listing, _ error) {
	for l, err := range c.list(ctx, request) {
		if err != nil {
			return nil, err
		}
		all = append(all, l)
	}
	return all, nil
}
