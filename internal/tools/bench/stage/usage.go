package stage

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/cache"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/node/status"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/pki"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Usage is the cluster's and the load generator's counters at one moment.
type Usage struct {
	*client.Status
	NodeCPU, OwnCPU       time.Duration
	NodeMemory, OwnMemory uint64
	LinkBytes             uint64
}

// Usage reads the counters, through the first site.
func (s *Stage) Usage(ctx context.Context) (u Usage, err error) {
	u.OwnCPU, u.OwnMemory = status.ProcessUsage()
	if u.Status, err = s.Sites[0].QuickStatus(ctx); err != nil {
		return u, err
	}
	for _, at := range u.Sites {
		u.NodeCPU += at.CPU.Duration()
		u.NodeMemory += at.MemoryBytes
		u.LinkBytes += at.BytesToOtherSite
	}
	return u, nil
}

// Imbalance returns the chunk bytes of the first site's fullest cell over the mean of its cells.
func (s *Stage) Imbalance(ctx context.Context) (float64, error) {
	own := s.Config
	sessions := own.Trust.NewSessions(own.Credential, own.Map.GetCredentials().GetDate(), cache.None{}, func(vault.NodeID) (vault.Site, bool) { return 0, false })
	pool := wire.NewPool(wire.PoolConfig{Sessions: sessions, Identify: pki.Identify})
	defer pool.Close()
	cluster, err := remote.New(pool, own.Map, cache.None{}, s.SiteName(0))
	if err != nil {
		return 0, err
	}
	reply, err := api.Status.Call(ctx, cluster.Anywhere(0), &api.StatusRequest{Quick: true})
	if err != nil {
		return 0, err
	}
	var fullest, all uint64
	for _, cell := range reply.Sites[0].Cells {
		var bytes uint64
		for _, node := range cell.Nodes {
			bytes = max(bytes, node.Report.GetCell().GetChunkBytes())
		}
		fullest, all = max(fullest, bytes), all+bytes
	}
	return float64(fullest) * float64(len(reply.Sites[0].Cells)) / float64(max(all, 1)), nil
}
