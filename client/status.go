package client

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/health"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

type (
	// Status is the health and space of both sites.
	Status = health.Cluster
	// SiteStatus sums up one site: its nodes, data, cleanup, traffic, CPU and memory.
	SiteStatus = health.Site
	// WrongClock is a node whose wall clock disagrees with most.
	WrongClock = health.WrongClock
)

// statusPatience is short because status has other nodes to turn to.
const statusPatience = 500 * time.Millisecond

var statusRetry = remote.RetryPolicy{Patience: statusPatience, NoEffect: true}

// Status asks every node how it is. Nodes or a site being down is a result, and no
// error: it fails only if no node answers.
func (c *Client) Status(ctx context.Context) (_ *Status, failure error) {
	defer giveKind(&failure)
	return health.Ask(ctx, new(api.StatusRequest), c.statusRoutes()...)
}

// QuickStatus is Status for callers that ask often. It leaves DiskBytes as last measured.
func (c *Client) QuickStatus(ctx context.Context) (_ *Status, failure error) {
	defer giveKind(&failure)
	return health.Ask(ctx, &api.StatusRequest{Quick: true}, c.statusRoutes()...)
}

// WaitHealthy returns once every node is up and caught up and all data is at full
// redundancy. It fails as Unavailable if that takes longer than patience.
func (c *Client) WaitHealthy(ctx context.Context, patience time.Duration) (failure error) {
	defer giveKind(&failure)
	return health.Wait(ctx, patience, func(s *Status) bool { return s != nil && s.Healthy }, c.statusRoutes()...)
}

// HealthyStatus is WaitHealthy with the answer that it goes by: the error is nil just if that is healthy. When patience
// runs out it returns the last answer too, unless no node gave one.
func (c *Client) HealthyStatus(ctx context.Context, patience time.Duration) (_ *Status, failure error) {
	defer giveKind(&failure)
	return health.AwaitHealthy(ctx, patience, c.statusRoutes()...)
}

// statusRoutes returns a way into each site that does not hang on any one cell.
func (c *Client) statusRoutes() (sites []wire.Caller) {
	last := vault.CellID(len(c.cluster.Map().Cells) - 1)
	for _, s := range c.cluster.Sites() {
		cells := []wire.Caller{c.cluster.Cell(s, last).With(statusRetry)}
		if last > 0 {
			cells = append(cells, c.cluster.Cell(s, 0).With(statusRetry))
		}
		sites = append(sites, statusDoor{wire.Failover(cells...), c.cluster, s})
	}
	return sites
}

// statusDoor is a health.Door.
type statusDoor struct {
	wire.Caller
	cluster *remote.Cluster
	site    vault.Site
}

func (d statusDoor) Node(name string) wire.Caller { return d.cluster.NodeNamed(d.site, name) }
