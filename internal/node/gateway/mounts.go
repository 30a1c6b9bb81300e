package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

type opener = func(context.Context, *vault.Identity, *api.BeginRequest) (*api.BeginReply, error)

// withMounts tells a backup that gets no parent which mounts the source's last one had, in a manifest
// without a root. It could not otherwise notice that one is missing, and nor could any later backup (R17).
func (g *Gateway) withMounts(open opener) opener {
	return func(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
		reply, err := open(ctx, from, request)
		if err != nil || reply.ParentManifest != nil {
			return reply, err
		}
		for last := range g.latest(request.Source, 0) {
			// A key that is lost must not stop the source's backups.
			if manifest, err := g.Manifest(ctx, last); err == nil {
				reply.ParentManifest = &api.Manifest{Coverage: manifest.Coverage.OfMounts()}
				break
			}
		}
		return reply, nil
	}
}
