package client

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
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
	return nil, vault.Errorf(NotFound, "no such backup: source %q has none of %q by then%s", source, pattern, c.unheardNote())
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
	return slices.ContainsFunc(d.Paths, func(path string) bool { return path == pattern || api.MatchSource(pattern, path) })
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

// maxOthers bounds the series whose details one choice reads. A source may give every backup a name of its own.
const maxOthers = 1000

// otherSeries is the last backup of a series beside the chosen backup's. Its Details are nil if they cannot be read.
type otherSeries struct {
	*Listing
	// recent means that it is within seriesWindow of the chosen backup, or newer.
	recent bool
	// inTurn means that the two were plainly saved in turn by then. Otherwise one may have replaced the other.
	inTurn bool
}

// othersAmong returns the other series in a listing of chosen's source: those that are saved in turn, and then the newest.
// A backup of a release that knew no series counts as one of its own.
func othersAmong(all []*Listing, chosen *Listing) []otherSeries {
	since := chosen.Created.Add(-seriesWindow)
	inTurn := savedInTurn(slices.DeleteFunc(withForerunners(all), func(l *Listing) bool {
		return l.Parked || l.Created.Before(since) || l.Created.After(chosen.Created)
	}), chosen)
	var first, rest []otherSeries
	met := map[uint32]bool{chosen.Series: true}
	for _, l := range slices.Backward(all) {
		if l.ID == chosen.ID || l.Series != 0 && met[l.Series] {
			continue
		}
		met[l.Series] = true
		if other := (otherSeries{l, !l.Created.Before(since), inTurn[l.Series]}); other.inTurn {
			first = append(first, other)
		} else {
			rest = append(rest, other)
		}
	}
	others := slices.Concat(first, rest)
	return others[:min(len(others), maxOthers)]
}

// withForerunners adds to a listing the series and date of each removed backup that a listed one remembers.
func withForerunners(all []*Listing) []*Listing {
	known, listed := slices.Clone(all), map[uint32]time.Time{}
	for i, l := range all {
		if l.seriesBefore.After(listed[l.Series]) && !l.Parked && !followsTrial(all, i) {
			known = append(known, &Listing{Series: l.Series, Created: l.seriesBefore})
		}
		listed[l.Series] = l.Created
	}
	slices.SortStableFunc(known, func(a, b *Listing) int { return a.Created.Compare(b.Created) })
	return known
}

// followsTrial reports whether the backup that all[i] remembers may have been a trial of paths that have since taken over:
// it was removed ahead of older backups of the former paths, and those have missed their next turn.
func followsTrial(all []*Listing, i int) bool {
	if i == 0 || i+1 == len(all) || all[i+1].Series != all[i].Series {
		return false
	}
	return slices.ContainsFunc(all[:i], func(l *Listing) bool {
		return l.Series == all[i-1].Series && l.Created.Before(all[i].seriesBefore)
	})
}

// savedInTurn returns the series that were saved again after a backup of chosen's. The listing ends with chosen.
func savedInTurn(all []*Listing, chosen *Listing) map[uint32]bool {
	seen, inTurn := map[uint32]bool{}, map[uint32]bool{}
	for _, l := range all {
		if l.Series != 0 && seen[l.Series] && seen[chosen.Series] {
			inTurn[l.Series] = true
		}
		seen[l.Series] = true
	}
	return inTurn
}

// othersBeside is othersAmong with their details.
func (c *Client) othersBeside(ctx context.Context, all []*Listing, chosen *Listing) []otherSeries {
	others := othersAmong(all, chosen)
	listings := make([]*Listing, len(others))
	for i, other := range others {
		listings[i] = other.Listing
	}
	c.addDetails(ctx, listings)
	return others
}

// checkOneSeries refuses a step whose Saved, which may be empty, takes in other series that are saved in turn with the
// chosen backup's. It notes in the task any others that it takes in.
func (c *Client) checkOneSeries(ctx context.Context, t *task, chosen *Listing) error {
	recent, err := c.recentUpTo(ctx, chosen)
	if err != nil {
		return err
	}
	t.Fuller = fullerAmong(recent, chosen)
	others := c.othersBeside(ctx, recent, chosen)
	own := *chosen
	if slices.ContainsFunc(others, func(other otherSeries) bool { return other.Series == 0 }) {
		c.addDetails(ctx, []*Listing{&own})
	}
	var inTurn []string
	for _, other := range others {
		details := other.Details
		if details == nil && other.inTurn {
			details, err = c.detailsOf(ctx, other.Listing)
			if KindOf(err) == Damaged {
				details = c.siblingDetails(ctx, recent, other.Listing)
				if details != nil || t.step.Saved != "" { // a step that says what it wants needs nothing of a series that is lost
					err = nil
				}
			}
			if err != nil {
				return err
			}
		}
		switch {
		case details == nil:
		case t.step.Saved != "" && !details.names(t.step.Saved), own.Details != nil && slices.Equal(details.Paths, own.Details.Paths):
			continue
		case other.inTurn:
			inTurn = append(inTurn, strconv.Quote(details.Top))
		case !slices.Contains(t.Omitted, details.Top):
			t.Omitted = append(t.Omitted, details.Top)
		}
		t.Beside = cmp.Or(t.Beside, other.Listing)
	}
	if len(inTurn) > 0 {
		return vault.Errorf(Invalid, `it saves several things, such as %s: give it a step with "saved" for each`,
			strings.Join(inTurn[:min(len(inTurn), maxNamed)], ", "))
	}
	return nil
}

// fullerAmong returns a backup of chosen's series that may have something which chosen leaves out, or nil.
// That is the last such one, unless an earlier one leaves out less still.
func fullerAmong(all []*Listing, chosen *Listing) (fuller *Listing) {
	for _, l := range slices.Backward(all) {
		if l.Series != chosen.Series || chosen.omits.Within(l.omits) {
			continue
		}
		if fuller == nil || l.omits.Within(fuller.omits) && !fuller.omits.Within(l.omits) {
			fuller = l
		}
	}
	return fuller
}

// recentUpTo lists a source's backups within seriesWindow before one of them, and that one.
func (c *Client) recentUpTo(ctx context.Context, last *Listing) ([]*Listing, error) {
	return c.listAll(ctx, &api.ListRequest{Source: last.Source, Since: milliOf(last.Created.Add(-seriesWindow)), Until: milliOf(last.Created)})
}

// maxNamed bounds the other series that a refusal names.
const maxNamed = 10

// NewerParked returns the newest parked backup of l's source that was made after l and not after at, which may be zero.
// It serves only for advice, so it also returns nil if it gets no answer.
func (c *Client) NewerParked(ctx context.Context, l *Listing, at time.Time) *Listing {
	return c.NewerParkedStream(ctx, l, at, "")
}

// NewerParkedStream is NewerParked for the backups of a stream with this name. An empty name stands for any backup.
func (c *Client) NewerParkedStream(ctx context.Context, l *Listing, at time.Time, name string) *Listing {
	parked, _ := c.listAll(ctx, &api.ListRequest{Source: l.Source, Parked: true, Since: milliOf(l.Created), Until: milliOf(at)})
	if name != "" {
		c.addDetails(ctx, parked)
	}
	for _, newer := range slices.Backward(parked) {
		if newer.ID != l.ID && (name == "" || newer.Details != nil && newer.Details.Top == name) {
			return newer
		}
	}
	return nil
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
