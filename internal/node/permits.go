package node

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// asClient runs judge behind the checks that a client's own call to this node would meet (R16, R20).
func (n *node) asClient(ctx context.Context, from *vault.Identity, method wire.Spec, request wire.Message, judge func() error) error {
	route := wire.Route{Spec: method, Serve: func(context.Context, *vault.Identity, wire.Message) (wire.Message, error) {
		return nil, judge()
	}}
	_, err := twinChecked{n}.checked(route).Serve(ctx, from, request)
	return err
}

func (n *node) inCatalogCell() bool { return !n.peers.Map().Cells[n.peers.Self().Cell].Joining }
