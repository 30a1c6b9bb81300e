package client

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/protocol/api"
)

// newestThatSaved returns the newest of a source's backups that names a path or stream which matches a pattern, or nil.
func (c *Client) newestThatSaved(ctx context.Context, all []*Listing, pattern string) (*Listing, error) {
	passed := map[uint32]bool{}
	for _, l := range slices.Backward(all) {
		if passed[l.Series] {
			continue
		}
		details, err := c.detailsOf(ctx, l)
		if KindOf(err) == Damaged {
			if sibling := c.siblingDetails(ctx, all, l); sibling != nil && !sibling.mayNameOnAnyDate(pattern) {
				passed[l.Series] = true
				continue
			}
			return nil, fmt.Errorf(`%w, and it may be the newest of %q: to take an earlier one, give the step an "at" before %s`,
				err, pattern, l.Created.UTC().Format(time.RFC3339))
		}
		if err == nil && details.names(pattern) {
			err = c.dropKeptTop(ctx, l, details)
		}
		if err != nil || details.names(pattern) {
			return l, err
		}
		passed[l.Series] = l.Series != 0 && details.standsForSeries() && !slices.ContainsFunc(details.Paths, mayHoldDate.MatchString)
	}
	return nil, nil
}

// dropKeptTop mends the details of a copy from which a release up to 0.6.0 redacted every named path. That left the top in
// their place, and only the tree shows that it was not named.
func (c *Client) dropKeptTop(ctx context.Context, l *Listing, details *Details) error {
	if !details.mayNameKeptTop || l.Files > 0 {
		return nil
	}
	s, err := c.openBackup(ctx, l.ID, ReadOptions{})
	if err != nil {
		return err
	}
	defer s.Close()
	top, err := s.Lookup("")
	if err == nil && top.Implied {
		details.Paths = nil
	}
	return err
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
	spell := func(path string) string { return path }
	if api.StartsWithDrive(pattern) {
		windows := api.Origin{Windows: true}
		spell = func(path string) string { return windows.Fold(windows.Native(path)) }
	}
	return slices.ContainsFunc(d.Paths, func(path string) bool {
		return spell(path) == spell(pattern) || api.MatchSource(spell(pattern), spell(path))
	})
}

// siblingDetails tells what a backup whose key is lost has saved, by a whole one of its series. It returns nil if it finds none.
func (c *Client) siblingDetails(ctx context.Context, all []*Listing, lost *Listing) *Details {
	for _, l := range slices.Backward(all) {
		if l.Series == 0 || l.Series != lost.Series || l.ID == lost.ID {
			continue
		}
		details, err := c.detailsOf(ctx, l)
		if err == nil && details.standsForSeries() {
			return details
		}
		if err != nil && KindOf(err) != Damaged {
			break
		}
	}
	return nil
}

// standsForSeries reports whether the names in the rest of its series differ only by their dates, and by what redactions have taken.
func (d *Details) standsForSeries() bool { return !d.mayBeRedacted && len(d.Paths) > 0 }

var (
	datedPart = regexp.MustCompile(`(?s)\d{4}(.*\d)?`)
	globPart  = regexp.MustCompile(`(?s)[*?[{\\](.*[*?\]}\\])?`)
)

// mayNameOnAnyDate is names for the same paths with other dates. It goes by the fixed text at each end.
func (d *Details) mayNameOnAnyDate(pattern string) bool {
	wanted := globPart.Split(pattern, -1)
	wantedHead, wantedTail := wanted[0], wanted[len(wanted)-1]
	return d.names(pattern) || slices.ContainsFunc(d.Paths, func(path string) bool {
		ends := datedPart.Split(path, -1)
		head, tail := ends[0], ends[len(ends)-1]
		sameHead := strings.HasPrefix(head, wantedHead) || strings.HasPrefix(wantedHead, head)
		sameTail := strings.HasSuffix(tail, wantedTail) || strings.HasSuffix(wantedTail, tail)
		return len(ends) > 1 && sameHead && sameTail
	})
}
