package client

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// detailsPatience is how long a page of a listing waits for details that it can do without.
const detailsPatience = 5 * time.Second

// ListOptions narrow a listing. The zero value lists all that the credential may see.
type ListOptions struct {
	// Source is a source's name or, if no source has that name, a glob with *, ?, [a-z] and {a,b}.
	Source string
	// Since and Until, if set, bound the backups' dates. Both ends count.
	Since, Until time.Time
	// Labels are each "name=value", or "name" for any value. A backup must have them all.
	// They need the right to restore, and bring Details.
	Labels []string
	// Details asks for those of each backup that the credential may read, and whose key is within reach.
	Details bool
	// Parked lists the parked backups in place of the others. Unless the client keeps to one site, it lists those of
	// both, or of the one that is within reach.
	Parked bool
}

// Backups is List with filters.
func (c *Client) Backups(ctx context.Context, options ListOptions) (results iter.Seq2[*Listing, error]) {
	defer giveKinds(&results)
	if options.Parked {
		return c.fromEachSite(ctx, func(there *Client) iter.Seq2[*Listing, error] { return there.backups(ctx, options) })
	}
	return c.backups(ctx, options)
}

func (c *Client) backups(ctx context.Context, options ListOptions) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		request, err := c.listRequest(ctx, options)
		if err != nil {
			yield(nil, err)
			return
		}
		ask, needed := c.page, len(options.Labels) > 0
		if self, err := c.config.Identity(); needed || options.Details && err == nil && self.Has(api.Readers) {
			ask = c.detailedPage(needed)
		}
		for l, err := range c.withOwnMarks(ctx, c.merge(ctx, request, ask)) {
			isLacking := func(label string) bool { return lacks(l.Details, label) }
			if (err != nil || !slices.ContainsFunc(options.Labels, isLacking)) && !yield(l, err) {
				return
			}
		}
	}
}

func (c *Client) listRequest(ctx context.Context, options ListOptions) (*api.ListRequest, error) {
	request := &api.ListRequest{Source: options.Source, Since: milliOf(options.Since), Until: milliOf(options.Until), Parked: options.Parked}
	switch own := c.OwnSource(); {
	case request.Until != 0 && request.Since > request.Until:
		return nil, vault.Errorf(Invalid, "the dates end before they begin")
	case slices.ContainsFunc(options.Labels, func(label string) bool { return label == "" || label[0] == '=' }):
		return nil, vault.Errorf(Invalid, "a label reads NAME=VALUE, or NAME for any value")
	case !api.IsSourcePattern(options.Source) || options.Source == own:
		return request, nil
	case own == "":
		if _, err := c.Newest(ctx, NewestOptions{Source: options.Source}); KindOf(err) != NotFound {
			return request, err
		}
	}
	request.Source, request.SourcePattern = "", options.Source
	return request, api.CheckSourcePattern(options.Source)
}

func lacks(d *Details, label string) bool {
	if d == nil {
		return true
	}
	name, wanted, exact := strings.Cut(label, "=")
	value, has := d.Labels[name]
	return !has || exact && value != wanted
}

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

// detailedPage adds details to each page. Unless they are needed, those that cannot be had are left out.
func (c *Client) detailedPage(needed bool) pager {
	return func(ctx context.Context, cell vault.CellID, request *api.ListRequest) (*cellPage, error) {
		page, err := c.page(ctx, cell, request)
		if err != nil {
			return nil, err
		}
		if needed {
			return page, c.describe(ctx, page, true)
		}
		ctx, cancel := context.WithTimeout(ctx, detailsPatience)
		defer cancel()
		_ = c.describe(ctx, page, false)
		return page, nil
	}
}

// addDetails sets the Details of those listings for which they can be had.
func (c *Client) addDetails(ctx context.Context, listings []*Listing) {
	ctx, cancel := context.WithTimeout(ctx, detailsPatience)
	defer cancel()
	byCell := map[vault.CellID][]*Listing{}
	for _, l := range listings {
		byCell[l.ID.Cell()] = append(byCell[l.ID.Cell()], l)
	}
	for cell, all := range byCell {
		for some := range slices.Chunk(all, api.MaxListPage) {
			page := &cellPage{cell: cell, ListReply: new(api.ListReply)}
			for _, l := range some {
				page.Backups = append(page.Backups, &api.Backup{Id: l.ID[:]})
			}
			_ = c.describe(ctx, page, false)
			for i, details := range page.details[:min(len(page.details), len(some))] {
				choose.SetDetails(some[i], details)
			}
		}
	}
}

func (c *Client) describe(ctx context.Context, page *cellPage, needed bool) error {
	for len(page.details) < len(page.Backups) {
		request := new(api.DetailsRequest)
		for _, b := range page.Backups[len(page.details):] {
			request.Backups = append(request.Backups, b.Id)
		}
		reply, kind, err := c.details(ctx, page.cell, request)
		if err != nil {
			return err
		}
		if len(reply.Details) == 0 {
			return vault.Errorf(Failed, "cell %d sent malformed details", page.cell)
		}
		for _, d := range reply.Details {
			if d.Failure != "" && needed {
				return vault.Errorf(kind, "read a backup's labels: %s", d.Failure)
			}
			page.details = append(page.details, choose.DetailsOf(d.Manifest))
		}
	}
	return nil
}

// details asks again, of either site, if one cannot read some. If neither can read all, the first answer stands.
// It also returns the kind of the failures that are left: a whole answer lacks only the backups whose keys are lost.
func (c *Client) details(ctx context.Context, cell vault.CellID, request *api.DetailsRequest) (*api.DetailsReply, vault.Kind, error) {
	reply, err := api.GetDetails.Call(ctx, c.anywhere(cell).With(remote.Query), request)
	if request.Whole = slices.ContainsFunc(reply.GetDetails(), func(d *api.Details) bool { return d.Failure != "" }); request.Whole {
		if whole, err := api.GetDetails.Call(ctx, c.anywhere(cell).With(remote.Query), request); err == nil {
			return whole, Damaged, nil
		}
	}
	return reply, Unavailable, err
}
