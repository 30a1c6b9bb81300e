package nodetest

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Time is simulated here, so a stall is made of waits alone and does not depend on the machine.
const (
	LongestStall = 2 * time.Second
	SpareNodes   = 3 // so that six remain after three faults
	Outage       = 6 * time.Second
)

// HealthyCluster also returns a client, and the name of each site's leader.
func HealthyCluster(t *testing.T) (c *Cluster, admin *client.Client, leaders []string) {
	c = NewClusterOf(t, Shape{SpareNodes: SpareNodes})
	admin = c.Client("")
	require.NoError(t, admin.WaitHealthy(t.Context(), Patience))
	status, err := admin.Status(t.Context())
	require.NoError(t, err)
	return c, admin, []string{status.Sites[0].Leaders[0], status.Sites[1].Leaders[0]}
}

// NarrowNetwork refuses all addresses but one, while that is set.
type NarrowNetwork struct {
	wire.Network
	Only atomic.Pointer[string]
}

// Dial implements wire.Network.
func (n *NarrowNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if only := n.Only.Load(); only != nil && *only != address {
		return nil, net.ErrClosed
	}
	return n.Network.Dial(ctx, address)
}
