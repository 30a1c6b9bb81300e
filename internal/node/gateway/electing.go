package gateway

import (
	"context"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// restoreServer is the Registrar of the steps of a restore. It marks the failures that an election or a
// busy log explains, which are worth waiting out.
type restoreServer struct{ *Gateway }

func (s restoreServer) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		leaderBefore, termBefore := s.Log.Leader()
		appliedBefore := s.Log.Applied()
		reply, err := serve(ctx, from, request)
		if !vault.Transient(err) || api.IsElecting(err) || s.CutOff() {
			return reply, err
		}
		if leader, term := s.Log.Leader(); leader == 0 || leader != leaderBefore || term != termBefore {
			err = api.Electing(err)
		} else if waitedForTheLog(err) && s.Log.Applied() > appliedBefore && !api.IsAdvancing(err) {
			err = api.Advancing(err)
		}
		return reply, err
	}
	s.Server.Register(route)
}

// waitedForTheLog tells a step that a busy log held up from one that met nodes which are down. It goes by the text,
// which is all that crosses from another node.
func waitedForTheLog(err error) bool { return strings.Contains(err.Error(), " of the cell's log: ") }
