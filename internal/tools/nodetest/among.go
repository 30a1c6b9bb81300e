package nodetest

import (
	"context"
	"net"
	"slices"
	"syscall"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ClientAmong is Client on one side of a cut: it reaches only some machines.
func (c *Cluster) ClientAmong(siteName string, machines []*Machine) *client.Client {
	return c.ClientOn(siteName, among{&c.Network, slices.Clone(machines)})
}

type among struct {
	wire.Network
	machines []*Machine
}

func (a among) Dial(ctx context.Context, address string) (net.Conn, error) {
	if !slices.ContainsFunc(a.machines, func(m *Machine) bool { return m.Config.Self().Address == address }) {
		return nil, syscall.EHOSTUNREACH
	}
	return a.Network.Dial(ctx, address)
}
