package client

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// Reclaimed is what one site freed.
type Reclaimed struct {
	Site   string `json:"name"`
	Chunks uint64 `json:"reclaimed_chunks"`
}

// Cleanup is what a cleanup did.
type Cleanup struct {
	Sites []Reclaimed
	// PutOff counts the backups that were due and did not expire. Nothing does until the sites have been in touch
	// for as long as they were apart, up to a day, so that a hold which was refused meanwhile can be tried again.
	PutOff uint64
	// PutOffFor is how much longer that takes.
	PutOffFor time.Duration
	// NodesLeftOut did not answer. Each wipes its part after it returns.
	NodesLeftOut []string
}

// GC is CleanUp for a caller that only wants to know what was freed.
func (c *Client) GC(ctx context.Context) (_ []Reclaimed, failure error) {
	defer giveKind(&failure)
	done, err := c.CleanUp(ctx)
	if err != nil {
		return nil, err
	}
	return done.Sites, nil
}

// CleanUp expires the backups that are due, then takes every chunk that was unreachable
// at the call off the disks of both sites. It waits for open uploads to move on or
// time out. It needs every cell at both sites, and fails as Unavailable without them.
func (c *Client) CleanUp(ctx context.Context) (_ *Cleanup, failure error) {
	defer giveKind(&failure)
	down := seenDown{}
	down.look(ctx, c)
	reply, err := c.gc(ctx, true)
	if err != nil {
		return nil, err
	}
	if len(reply.ReclaimedChunks) != vault.Sites {
		return nil, vault.Errorf(vault.Failed, "cleanup: the reply names %d sites", len(reply.ReclaimedChunks))
	}
	down.look(ctx, c)
	sites, leftOut := make([]Reclaimed, vault.Sites), reply.NodesLeftOut
	for s, chunks := range reply.ReclaimedChunks {
		sites[s] = Reclaimed{Site: c.cluster.Map().Sites[s].Name, Chunks: chunks}
		leftOut = down.addTo(leftOut, sites[s].Site)
	}
	return &Cleanup{
		Sites: sites, PutOff: reply.PutOff, PutOffFor: time.Duration(reply.PutOffFor), NodesLeftOut: leftOut,
	}, nil
}

// StartGC starts the work of GC, and does not wait for it.
func (c *Client) StartGC(ctx context.Context) (failure error) {
	defer giveKind(&failure)
	_, err := c.gc(ctx, false)
	return err
}

// maxGCCalls bounds how often one cleanup starts over with a route's full patience.
const maxGCCalls = 16

func (c *Client) gc(ctx context.Context, wait bool) (*api.GCReply, error) {
	// A route counts its patience from its first failure, and this call may last for hours.
	// Only a node that is lost in mid-call leaves the outcome unknown.
	for range maxGCCalls - 1 {
		reply, err := api.GC.Call(ctx, c.anywhere(0), &api.GCRequest{Wait: wait})
		if KindOf(err) != Unknown {
			return reply, err
		}
	}
	return api.GC.Call(ctx, c.anywhere(0).With(remote.Query), &api.GCRequest{Wait: wait})
}
