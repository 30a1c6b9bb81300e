package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Prepare does all of a commit but log it, for a redacted copy.
func (g *Gateway) Prepare(ctx context.Context, from *vault.Identity, request *api.CommitRequest) (twin.Commit, error) {
	u, err := g.upload(ctx, from, request.Upload)
	if err != nil {
		return twin.Commit{}, err
	}
	defer g.sessions.Remove(u.id)
	b, err := g.makeDurable(ctx, u, request)
	if err != nil {
		return twin.Commit{}, err
	}
	return g.Committer.Describe(b)
}
