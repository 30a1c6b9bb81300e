package client

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// imageFlags are the flags on a source's chains of images: see api.Image.
type imageFlags struct {
	client *Client
	source string
	asked  bool
	chains []uint64
}

// has asks the cluster once. A flag only warns, so nothing fails for want of an answer.
func (f *imageFlags) has(ctx context.Context, chain uint64) bool {
	if !f.asked {
		ctx, cancel := context.WithTimeout(ctx, detailsPatience)
		defer cancel()
		reply, _ := api.GetFlaggedChains.Call(ctx, f.client.anywhere(0).With(remote.Query), &api.FlaggedChainsRequest{Source: f.source})
		f.asked, f.chains = true, append(reply.GetChains(), f.owed(ctx)...)
	}
	return slices.Contains(f.chains, chain)
}

// owed returns the chains that the source's newest backups could not flag, since they were parked.
func (f *imageFlags) owed(ctx context.Context) (chains []uint64) {
	newest, err := f.client.Newest(ctx, NewestOptions{Source: f.source})
	if err != nil {
		return nil
	}
	for _, l := range []*Listing{newest, f.client.NewerParked(ctx, newest, time.Time{})} {
		if l != nil {
			chains = append(chains, f.client.imageOf(ctx, l.ID).GetUnflagged()...)
		}
	}
	return chains
}

// imageOf returns what a backup's manifest has of an image, or nil if that is nothing or cannot be had.
func (c *Client) imageOf(ctx context.Context, id BackupID) *api.Image {
	reply, err := c.details(ctx, id.Cell(), &api.DetailsRequest{Backups: [][]byte{id[:]}})
	if err != nil || len(reply.Details) == 0 {
		return nil
	}
	return reply.Details[0].Manifest.GetImage()
}

func (f *imageFlags) add(ctx context.Context, chain uint64) error {
	flag := &api.ChainFlag{Source: f.source, Chain: chain}
	_, err := judged(ctx, f.client.anywhere(0), mapJudge, api.FlagChain, flag, &flag.Ticket)
	return err
}

// suspects sets Listing.Suspect, and remembers the flags by source.
type suspects map[string]*imageFlags

// mark takes what the backup's manifest has of an image, if anything.
func (s suspects) mark(ctx context.Context, c *Client, l *Listing, image *api.Image) {
	if !image.GetByBitmap() {
		return
	}
	if s[l.Source] == nil {
		s[l.Source] = &imageFlags{client: c, source: l.Source}
	}
	l.Suspect = s[l.Source].has(ctx, image.Chain)
}
