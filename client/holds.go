package client

import (
	"context"

	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// HoldSources places a legal hold on every backup of a source, future ones included. sources is a name, or the
// start of several followed by *, and must have a backup. It returns all the holds on sources.
func (c *Client) HoldSources(ctx context.Context, sources, name, reason string) ([]Hold, error) {
	if err := c.checkSources(ctx, []string{sources}); err != nil {
		return nil, err
	}
	return c.changeHolds(ctx, &api.SourceHoldChange{Sources: sources, Name: name, Reason: reason})
}

// ReleaseSources lifts a hold that HoldSources placed.
func (c *Client) ReleaseSources(ctx context.Context, sources, name, reason string) ([]Hold, error) {
	return c.changeHolds(ctx, &api.SourceHoldChange{Sources: sources, Name: name, Reason: reason, Release: true})
}

func (c *Client) changeHolds(ctx context.Context, change *api.SourceHoldChange) ([]Hold, error) {
	return holdsOf(judged(ctx, c.anywhere(0).With(twoSiteChange), mapJudge, api.HoldSources, change, &change.Ticket))
}

// SourceHolds returns the holds on whole sources, oldest first.
func (c *Client) SourceHolds(ctx context.Context) ([]Hold, error) {
	return holdsOf(api.SourceHolds.Call(ctx, c.anywhere(0).With(remote.Query), new(api.Empty)))
}

func holdOf(h *api.Hold) Hold {
	return Hold{Name: h.Name, Reason: h.Reason, PlacedBy: h.PlacedBy, Placed: dateOf(h.Placed), Sources: h.Sources}
}

func holdsOf(reply *api.SourceHoldsReply, err error) (holds []Hold, _ error) {
	for _, h := range reply.GetHolds() {
		holds = append(holds, holdOf(h))
	}
	return holds, err
}
