package health

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Wait pauses at least this long between rounds, and never for less than a round took.
const (
	firstPause   = 10 * time.Millisecond
	longestPause = 500 * time.Millisecond
)

// Ask gathers the cluster's health through the first of the callers, one for each
// site that may be used. If that one cannot see most of every cell, it asks the next too.
func Ask(ctx context.Context, request *api.StatusRequest, sites ...wire.Caller) (*Cluster, error) {
	var merged *api.StatusReply
	var arrived time.Time
	var failure error
	for _, site := range sites {
		reply, err := api.Status.Call(ctx, site, request)
		if err == nil && len(reply.Sites) != vault.Sites {
			err = errors.New("status: the answer does not describe two sites")
		}
		if vault.Transient(err) {
			failure = vault.Rekind(vault.Unavailable, err)
			continue
		} else if err != nil {
			return nil, err
		}
		for i, earlier := range merged.GetSites() {
			if silent(earlier) {
				continue
			}
			for id, cell := range earlier.Cells {
				if cell.Age(arrived); cell.Split() && id < len(reply.Sites[i].Cells) && reply.Sites[i].Cells[id].HasLeader() {
					earlier.Cells[id] = reply.Sites[i].Cells[id]
				}
			}
			reply.Sites[i] = earlier
		}
		merged, arrived = reply, time.Now()
		if !slices.ContainsFunc(merged.Sites, partlySeen) {
			break
		}
	}
	if merged == nil {
		return nil, failure
	}
	return Judge(merged, arrived), nil
}

func partlySeen(site *api.SiteStatus) bool {
	return silent(site) || slices.ContainsFunc(site.Cells, (*api.CellStatus).Split)
}

func silent(site *api.SiteStatus) bool {
	return !slices.ContainsFunc(site.Cells, func(cell *api.CellStatus) bool {
		return slices.ContainsFunc(cell.Nodes, func(node *api.NodeStatus) bool { return node.Report != nil })
	})
}

// Wait asks until done is content or patience runs out, when its error is Unavailable
// and names the first problem. done also sees nil when no node answered.
func Wait(ctx context.Context, patience time.Duration, done func(*Cluster) bool, sites ...wire.Caller) error {
	began := time.Now()
	for pause := firstPause; ; pause = min(pause+pause/4, longestPause) {
		asked := time.Now()
		cluster, err := Ask(ctx, &api.StatusRequest{Quick: true}, sites...)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil && !vault.Transient(err) {
			return err
		}
		if done(cluster) {
			return nil
		}
		left := patience - time.Since(began)
		if left <= 0 {
			if cluster != nil && len(cluster.Problems) > 0 {
				err = errors.New(cluster.Problems[0])
			}
			return vault.Errorf(vault.Unavailable, "the cluster is not healthy after %v: %v", patience, err)
		}
		pace.Sleep(ctx, min(max(pause, time.Since(asked)), left))
	}
}
