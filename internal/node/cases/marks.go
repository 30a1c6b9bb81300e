package cases

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var markCall = wire.NewMethod[api.Empty, api.Empty]("cases.mark", vault.RoleNode, wire.NeedsTwin)

// marking lets an opening, a closing, new paths or a ruling be acknowledged only once both sites' high-water marks cover it (R16).
func marking[Request any](
	s *service, serve func(context.Context, *vault.Identity, *Request) (*api.Case, error),
) func(context.Context, *vault.Identity, *Request) (*api.Case, error) {
	return func(ctx context.Context, from *vault.Identity, request *Request) (*api.Case, error) {
		c, err := serve(ctx, from, request)
		change, isChange := any(request).(*api.CaseChange)
		if err != nil || isChange && c.Closed == 0 && len(change.Paths) == 0 && change.Ruling == nil {
			return c, err
		}
		if _, err := markCall.Call(ctx, s.Peers.Cell(0, 0), new(api.Empty)); err != nil { // which has the entry in its trail
			return nil, vault.Rekind(vault.Unknown, err)
		}
		return c, nil
	}
}

func (s *service) serveMark(ctx context.Context, _ *vault.Identity, _ *api.Empty) (*api.Empty, error) {
	if err := s.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	return new(api.Empty), s.Twin.MarkProtections(ctx)
}
