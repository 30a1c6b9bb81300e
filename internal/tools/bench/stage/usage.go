package stage

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/node/status"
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
