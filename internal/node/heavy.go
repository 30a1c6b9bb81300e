package node

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// heavyEach is how many calls of one heavy method a node runs at once for a credential.
const heavyEach = 8

// inTurn keeps a crowd of small requests from taking the node's memory.
func inTurn(route wire.Route) wire.Route {
	if !route.Is(wire.Heavy) {
		return route
	}
	serve, turns := route.Serve, &pace.Turns{Each: heavyEach}
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		entered := pace.Queue(ctx)
		leave, err := turns.Enter(ctx, from.Serial)
		entered()
		if err != nil {
			return nil, err
		}
		defer leave()
		return serve(ctx, from, request)
	}
	return route
}
