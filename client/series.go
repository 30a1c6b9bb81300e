package client

import (
	"context"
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
	matches := func(path string) bool { return path == pattern || api.MatchSource(pattern, path) }
	passed := map[uint32]bool{}
	for _, l := range slices.Backward(all) {
		if passed[l.Series] {
			continue
		}
		for detailed, err := range c.merge(ctx, &api.ListRequest{IdPrefix: l.ID.String()}, c.detailedPage(true)) {
			if err != nil {
				return nil, err
			}
			if detailed.Details == nil { // it has been removed meanwhile
				continue
			}
			if slices.ContainsFunc(detailed.Details.Paths, matches) {
				return detailed, nil
			}
			// The names within a series differ only by their dates.
			passed[l.Series] = l.Series != 0 && !slices.ContainsFunc(detailed.Details.Paths, mayHoldDate.MatchString)
		}
	}
	return nil, vault.Errorf(NotFound, "no such backup: source %q has none of %q by then%s", source, pattern, c.unheardNote())
}

var mayHoldDate = regexp.MustCompile(`\d{4}`)

// otherSeries returns the last recent backup of other paths that came before l, or nil. inTurn is set if the source
// keeps saving both. It is not for a single backup on the side, or for paths that l's have taken over from.
func (c *Client) otherSeries(ctx context.Context, l *Listing) (other *Listing, inTurn bool, _ error) {
	recent, err := c.listAll(ctx, &api.ListRequest{
		Source: l.Source, Since: milliOf(l.Created.Add(-seriesWindow)), Until: milliOf(l.Created),
	})
	seen := map[uint32]bool{}
	for _, earlier := range recent {
		if earlier.Series != 0 && earlier.Series != l.Series {
			other = earlier
			inTurn = inTurn || seen[earlier.Series] && seen[l.Series]
		}
		seen[earlier.Series] = true
	}
	return other, inTurn, err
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
