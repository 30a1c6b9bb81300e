package node

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/requests"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// admittedAfresh judges a client's credential again, by a map that has every acknowledged revocation.
// The map itself is no secret, and clients need it to find a node that can serve them.
func (n *node) admittedAfresh(route wire.Route) wire.Route {
	serve, method := route.Serve, route.Spec
	if route.Roles == vault.RoleNode || route.Name == api.GetMap.Name {
		return route
	}
	// Every change but a backup begins by asking for a ticket.
	beginsChange := route.Is(wire.Upload) || route.Name == api.GetTicket.Name
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		if method.Is(wire.AnyCell) && !n.inCatalogCell() { // the cell that gives the permit will judge
			return serve(ctx, from, request)
		}
		if beginsChange {
			n.twin.Reunite(ctx)
		}
		if err := n.settings.Fresh(ctx); err != nil {
			return nil, err
		}
		if err := n.enrol.Admit(from, method); err != nil {
			return nil, err
		}
		if _, changes := request.(requests.Ticketed); changes && !method.Is(wire.Upload) {
			ctx = requests.WithAdmission(ctx, func() error { return n.enrol.Admit(from, method) })
		}
		return serve(ctx, from, request)
	}
	return route
}
