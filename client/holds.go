package client

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/choose"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// HoldSources places a legal hold on every backup of a source, future ones included. sources is a name, or the
// start of several followed by *, and must have a backup. It returns all the holds on sources.
// While a site is away the other takes it alone, and they come with an error of kind OneSite.
func (c *Client) HoldSources(ctx context.Context, sources, name, reason string) (_ []Hold, failure error) {
	defer giveKind(&failure)
	unchecked := c.checkSources(ctx, []string{sources})
	if unchecked != nil && KindOf(unchecked) != Unavailable {
		return nil, unchecked
	}
	// A cell that cannot be listed must not stop the hold, since the others go on removing backups.
	holds, err := c.holdSources(ctx, sources, name, reason)
	if unchecked != nil && (err == nil || KindOf(err) == OneSite) {
		if doubt := c.checkSources(ctx, []string{sources}); doubt != nil {
			return nil, vault.Errorf(Unknown, "the hold is placed, but may cover nothing: %v", doubt.Error())
		}
	}
	return holds, err
}

func (c *Client) holdSources(ctx context.Context, sources, name, reason string) ([]Hold, error) {
	var holds []Hold
	err := c.orAlone(ctx, c.anywhere(0), 0, func() (err error) {
		holds, err = c.changeHolds(ctx, &api.SourceHoldChange{Sources: sources, Name: name, Reason: reason})
		return err
	}, func(at vault.Site) error {
		request := &api.LoneHoldRequest{Sources: sources, Name: name, Reason: reason}
		reply, err := c.holdAlone(ctx, at, 0, request.CloneVT())
		// One of that site's cells may be out of its reach, and go on removing backups with its twin.
		if other := at.Other(); KindOf(err) == Unknown && c.anywhere(0).Reaches(other) && len(c.inReach(ctx, other)) > 0 {
			if there, taken := c.holdAlone(ctx, other, 0, request); KindOf(taken) == OneSite {
				reply, err = there, taken
			}
		}
		holds, err = holdsOf(&api.SourceHoldsReply{Holds: reply.GetHolds()}, err)
		return err
	})
	return holds, err
}

// ReleaseSources lifts a hold that HoldSources placed.
func (c *Client) ReleaseSources(ctx context.Context, sources, name, reason string) (_ []Hold, failure error) {
	defer giveKind(&failure)
	standing, err := api.SourceHolds.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty))
	if err != nil && KindOf(err) != Denied { // the release's own refusal belongs in the audit trail
		return nil, err
	}
	seen := c.seenByRelease(ctx, standing.GetHolds(), sources, name)
	return c.changeHolds(ctx, &api.SourceHoldChange{Sources: sources, Name: name, Reason: reason, Release: true, Seen: seen})
}

// seenByRelease returns the holds that a release names, so that it ends no later one however long it waits (R26).
func (c *Client) seenByRelease(ctx context.Context, standing []*api.Hold, sources, name string) (seen []*api.Hold) {
	if c.cluster.Map().Level() < vault.GuardLevel { // the map may be from before the upgrade
		_, _ = c.cluster.Refresh(ctx) // if no node answers, the release fails by itself
	}
	if c.cluster.Map().Level() < vault.GuardLevel {
		return nil
	}
	for _, hold := range standing {
		if hold.Sources == sources && hold.Name == name {
			hold.Reason = ""
			seen = append(seen, hold)
		}
	}
	return seen
}

func (c *Client) changeHolds(ctx context.Context, change *api.SourceHoldChange) ([]Hold, error) {
	return holdsOf(judged(ctx, c.anywhere(0).With(twoSiteChange), mapJudge, api.HoldSources, change, &change.Ticket))
}

// SourceHolds returns the holds on whole sources, oldest first.
// While the sites are apart, that includes the holds which either has taken alone, if this client can reach it.
func (c *Client) SourceHolds(ctx context.Context) (_ []Hold, failure error) {
	defer giveKind(&failure)
	watched, alone := remote.WatchAlone(ctx)
	holds, err := holdsOf(api.SourceHolds.Call(watched, c.anywhere(0).With(remote.Query), new(api.Empty)))
	if err != nil || !alone.Load() || len(c.cluster.Sites()) < vault.Sites {
		return holds, err
	}
	for _, at := range c.cluster.Sites() {
		more, err := holdsOf(api.SourceHolds.Call(ctx, c.cluster.Cell(at, 0).With(remote.BestEffort), new(api.Empty)))
		if err != nil {
			continue // it is down, or on old disks
		}
		for _, hold := range more {
			if !slices.Contains(holds, hold) {
				holds = append(holds, hold)
			}
		}
	}
	return holds, context.Cause(ctx)
}

func holdsOf(reply *api.SourceHoldsReply, err error) (holds []Hold, _ error) {
	for _, h := range reply.GetHolds() {
		holds = append(holds, choose.HoldOf(h))
	}
	return holds, err
}
