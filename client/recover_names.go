package client

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// checkOneName refuses a step whose Saved, which may be empty, takes in an S3 object or a name that was saved once,
// beside the chosen backup. Nothing replaces those, however old they are.
func (c *Client) checkOneName(ctx context.Context, chosen *Listing, filter choose.Filter) error {
	saved := filter.Saved
	if saved != "" && !api.IsSourcePattern(saved) || filter.NamesJob() && !chosen.Independent {
		return nil
	}
	var batch []*Listing
	for l, err := range c.list(ctx, &api.ListRequest{Source: chosen.Source, Until: milliOf(chosen.Created)}) {
		if err != nil {
			return err
		}
		if l.Independent && l.ID != chosen.ID {
			batch = append(batch, l)
		}
		if len(batch) == api.MaxListPage {
			if err := c.checkSameName(ctx, chosen, saved, batch); err != nil {
				return err
			}
			batch = nil
		}
	}
	return c.checkSameName(ctx, chosen, saved, batch)
}

func (c *Client) checkSameName(ctx context.Context, chosen *Listing, saved string, others []*Listing) error {
	if len(others) == 0 {
		return nil
	}
	own, err := c.detailsOf(ctx, chosen)
	if err != nil {
		return err
	}
	c.addDetails(ctx, others)
	for _, l := range others {
		details := l.Details
		if details == nil {
			details, err = c.detailsOf(ctx, l)
		}
		switch {
		case KindOf(err) == Damaged && saved != "": // a choice by what was saved needs nothing of what is lost
			err = nil
		case err != nil:
			return err
		case len(details.Paths) == 0 || choose.SameNames(details, own) || saved != "" && !choose.Names(details, saved):
		case api.IsBucket(chosen.Source):
			return vault.Errorf(Invalid, `it is a bucket, and a step restores one object, so beside %q it would lack others such as %q: `+
				`give it a step with "saved" for each, or copy it with an S3 client`, own.Top, details.Paths[0])
		default:
			return vault.Errorf(Invalid, `a step restores one backup, so beside %q it would lack names that were saved with --once, such as %q: `+
				`give it a step with "saved" for each`, own.Top, details.Paths[0])
		}
	}
	return nil
}
