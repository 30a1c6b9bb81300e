package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// uploadServer is the Registrar of the steps of a backup. They stop once the node is cut off from its cell.
type uploadServer struct{ *Gateway }

func (s uploadServer) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		ctx, cancel := s.Committer.UntilCutOff(ctx)
		defer cancel()
		reply, err := serve(ctx, from, request)
		if err != nil && !vault.Transient(err) && commit.WasCutOff(ctx) { // work that was cut short gives no verdict
			err = vault.Rekind(vault.Unknown, err)
		}
		return reply, err
	}
	s.Server.Register(route)
}
