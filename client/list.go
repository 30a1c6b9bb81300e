package client

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

type (
	// Listing describes a backup: its ID, Source, Job, size, dates, holds and marks.
	Listing = choose.Listing
	// Hold is a legal hold. While one stands, a backup can neither be erased nor expire.
	Hold = choose.Hold
	// Churn is how a backup differs from the last one of its job, as the servers counted it.
	Churn = choose.Churn
	// Details is what a backup's manifest says of it: its Top, Paths and Labels.
	Details = choose.Details
)

func listingOf(b *api.Backup) (*Listing, error) { return choose.ListingOf(b) }

func dateOf(unixMilli int64) time.Time {
	if unixMilli == 0 {
		return time.Time{}
	}
	return time.UnixMilli(unixMilli).UTC()
}

func milliOf(date time.Time) int64 {
	if date.IsZero() {
		return 0
	}
	return date.UnixMilli()
}

// List yields a source's backups, or with no source all that the credential may see,
// oldest first. It holds one page for each cell in memory. An error comes last.
func (c *Client) List(ctx context.Context, source string) (results iter.Seq2[*Listing, error]) {
	defer giveKinds(&results)
	return c.withOwnMarks(ctx, c.list(ctx, &api.ListRequest{Source: source}))
}

// cellPage is what is left of one cell's current page.
type cellPage struct {
	cell vault.CellID
	*api.ListReply
	details []*Details // of each backup, if they were asked for
}

// pager gets one cell's page.
type pager func(context.Context, vault.CellID, *api.ListRequest) (*cellPage, error)

func (c *Client) list(ctx context.Context, request *api.ListRequest) iter.Seq2[*Listing, error] {
	return c.merge(ctx, request, c.page)
}

func (c *Client) merge(ctx context.Context, request *api.ListRequest, ask pager) iter.Seq2[*Listing, error] {
	return func(yield func(*Listing, error) bool) {
		pages, err := c.firstPages(ctx, request, ask)
		flagged := suspects{}
		for err == nil {
			if pages = slices.DeleteFunc(pages, func(p *cellPage) bool { return len(p.Backups) == 0 }); len(pages) == 0 {
				return
			}
			oldest := slices.MinFunc(pages, func(a, b *cellPage) int {
				if order := cmp.Compare(a.Backups[0].Source, b.Backups[0].Source); order != 0 && request.Abridged != nil {
					return order
				}
				// A cell's positions stay ahead of its dates after its clocks have been fast. A source's newest goes by them all the same.
				if first, second := a.Backups[0].Created, b.Backups[0].Created; first != second && request.Source == "" && !request.Erased {
					return cmp.Compare(first, second)
				}
				return bytes.Compare(a.Positions[0], b.Positions[0])
			})
			var listing *Listing
			if listing, err = listingOf(oldest.Backups[0]); err != nil {
				break
			}
			choose.SwapLeftOut(listing, oldest.LeftOut)
			oldest.LeftOut = nil
			if listing.Alone = oldest.Alone; len(oldest.details) > 0 {
				choose.SetDetails(listing, oldest.details[0])
				oldest.details = oldest.details[1:]
			}
			if listing.Details != nil {
				flagged.mark(ctx, c, listing, choose.ImageOf(listing.Details))
			}
			if !yield(listing, nil) {
				return
			}
			position := oldest.Positions[0]
			oldest.Backups, oldest.Positions = oldest.Backups[1:], oldest.Positions[1:]
			if len(oldest.Backups) == 0 && oldest.More {
				next := request.CloneVT()
				next.After = position
				pages[slices.Index(pages, oldest)], err = ask(ctx, oldest.cell, next)
			}
		}
		yield(nil, err)
	}
}

// firstPages asks every cell, and asks again if their answers show that the cluster has more cells.
func (c *Client) firstPages(ctx context.Context, request *api.ListRequest, ask pager) ([]*cellPage, error) {
	known := c.cluster.Map()
	pages, err := askCells(ctx, known, request, ask)
	if err != nil || !slices.ContainsFunc(pages, func(p *cellPage) bool { return p.MapVersion > known.Version }) {
		return pages, err
	}
	current, err := c.cluster.Current(ctx)
	if err != nil || len(current.OpenCells()) == len(known.OpenCells()) {
		return pages, err
	}
	return askCells(ctx, current, request, ask)
}

func askCells(ctx context.Context, m *site.Map, request *api.ListRequest, ask pager) ([]*cellPage, error) {
	cells := m.OpenCells()
	pages := make([]*cellPage, len(cells))
	group, ctx := errgroup.WithContext(ctx)
	for i, cell := range cells {
		group.Go(func() (err error) {
			pages[i], err = ask(ctx, cell, request)
			return err
		})
	}
	return pages, group.Wait()
}

func (c *Client) page(ctx context.Context, cell vault.CellID, request *api.ListRequest) (*cellPage, error) {
	reply, err := api.List.Call(ctx, c.anywhere(cell).With(remote.Query), request)
	if err == nil && len(reply.Positions) != len(reply.Backups) {
		return nil, vault.Errorf(Failed, "cell %d sent a malformed listing", cell)
	}
	return &cellPage{cell: cell, ListReply: reply}, err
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

// Describe returns one backup's listing.
func (c *Client) Describe(ctx context.Context, id BackupID) (_ *Listing, failure error) {
	defer giveKind(&failure)
	for listing, err := range c.withOwnMarks(ctx, c.list(ctx, &api.ListRequest{IdPrefix: id.String()})) {
		return listing, err
	}
	return nil, vault.Errorf(NotFound, "no such backup: %s", id)
}
