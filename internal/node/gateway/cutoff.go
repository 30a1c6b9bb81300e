package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node that is cut off from its cell may still answer its clients' pings. Each step of their backups would wait
// there for an election that it cannot see, while the rest of the cell works. So it stops, and they go elsewhere.

// cutOffPoll is how often work that has lasted a suspicious time looks whether its node is cut off.
const cutOffPoll = 100 * time.Millisecond

var errCutOff = errors.New("the node cannot reach most of its cell")

// untilCutOff returns a context that ends, with errCutOff, once this node is cut off.
func (g *Gateway) untilCutOff(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	watch := time.AfterFunc(wire.SuspectAfter, func() {
		for !g.CutOff() {
			if !pace.Sleep(ctx, cutOffPoll) {
				return
			}
		}
		cancel(errCutOff)
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

func wasCutOff(ctx context.Context) bool { return errors.Is(context.Cause(ctx), errCutOff) }

// uploadServer is the Registrar of the steps of a backup.
type uploadServer struct{ *Gateway }

func (s uploadServer) Register(route wire.Route) {
	serve := route.Serve
	route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
		ctx, cancel := s.untilCutOff(ctx)
		defer cancel()
		reply, err := serve(ctx, from, request)
		if err != nil && !vault.Transient(err) && wasCutOff(ctx) { // work that was cut short gives no verdict
			err = vault.Rekind(vault.Unknown, err)
		}
		return reply, err
	}
	s.Server.Register(route)
}
