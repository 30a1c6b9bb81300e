package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// imageFlags are the flags on a source's chains of images: see api.Image.
type imageFlags struct {
	client *Client
	source string
	// mayPark lets one site take a flag alone.
	mayPark bool

	sites  []*Client // those in reach
	asked  bool
	chains []uint64
	err    error
}

// has asks the cluster once.
func (f *imageFlags) has(ctx context.Context, chain uint64) (bool, error) {
	if !f.asked {
		f.asked = true
		f.chains, f.err = f.ask(ctx)
	}
	return slices.Contains(f.chains, chain), f.err
}

// ask gathers the flags of each site in reach, since either may have taken one alone. One answer is enough.
func (f *imageFlags) ask(ctx context.Context) (chains []uint64, err error) {
	if len(f.sites) == 0 {
		f.sites = f.client.inReach(ctx, f.client.cluster.Sites()...)
	}
	ctx, cancel := context.WithTimeout(ctx, detailsPatience)
	defer cancel()
	replies, errs := make([]*api.FlaggedChains, len(f.sites)), make([]error, len(f.sites))
	var asking sync.WaitGroup
	for i, there := range f.sites {
		asking.Go(func() {
			replies[i], errs[i] = api.GetFlaggedChains.Call(ctx, there.anywhere(0).With(remote.Query), &api.FlaggedChainsRequest{Source: f.source})
		})
	}
	asking.Wait()
	if !slices.Contains(errs, nil) {
		return nil, cmp.Or(cmp.Or(errs...), vault.Errorf(Unavailable, "no site answers"))
	}
	for _, reply := range replies {
		chains = append(chains, reply.GetChains()...)
	}
	return chains, nil
}

func (f *imageFlags) add(ctx context.Context, chain uint64) error {
	c := f.client
	flag := func(route remote.Route, judge remote.Judge, alone bool) error {
		request := &api.ChainFlag{Source: f.source, Chain: chain, Alone: alone}
		_, err := judged(ctx, route, judge, api.FlagChain, request, &request.Ticket)
		return err
	}
	atBoth := func() error { return flag(c.anywhere(0), mapJudge, false) }
	if !f.mayPark || c.cluster.Map().Level() < vault.GuardLevel {
		return atBoth()
	}
	return c.orAlone(ctx, c.anywhere(0), 0, atBoth, func(at vault.Site) error {
		return flag(c.anywhere(0).At(at), remote.Judge{Site: at}, true)
	})
}

// suspects sets Listing.Suspect, and remembers the flags by source.
type suspects struct {
	bySource map[string]*imageFlags
	sites    []*Client // those in reach
}

// mark takes what the backup's manifest has of an image, if anything.
func (s *suspects) mark(ctx context.Context, c *Client, l *Listing, image *api.Image) {
	if !image.GetByBitmap() {
		return
	}
	if s.bySource == nil {
		s.bySource = map[string]*imageFlags{}
	}
	flags := cmp.Or(s.bySource[l.Source], &imageFlags{client: c, source: l.Source, sites: s.sites})
	flagged, err := flags.has(ctx, image.Chain)
	s.bySource[l.Source], s.sites = flags, flags.sites
	l.Suspect, l.MayBeSuspect = flagged, err != nil // a flag only warns, so nothing fails for want of an answer
}
