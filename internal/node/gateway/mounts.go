package gateway

import (
	"bytes"
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

type opener = func(context.Context, *vault.Identity, *api.BeginRequest) (*api.BeginReply, error)

// withMounts tells a backup which mounts the earlier ones had. It could not otherwise notice that one is missing,
// and nor could any later backup (R17). If it gets no parent, the source's come in a manifest without a root.
func (g *Gateway) withMounts(open opener) opener {
	return func(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
		if request.Outline != nil {
			if err := checkManifest(request.Outline); err != nil {
				return nil, err
			}
		}
		reply, err := open(ctx, from, request)
		if err == nil && request.Outline != nil {
			reply.SeriesMounts, err = g.seriesMounts(ctx, request, reply)
		}
		if err != nil {
			return nil, err
		}
		if reply.ParentManifest == nil {
			reply.ParentManifest = g.sourceMounts(ctx, request.Source)
		}
		return reply, nil
	}
}

// sourceMounts returns nil if none of the source's last backups can be opened.
func (g *Gateway) sourceMounts(ctx context.Context, source string) *api.Manifest {
	for last := range g.latest(source, 0) {
		if manifest, err := g.manifestForMounts(ctx, last); err == nil {
			return &api.Manifest{Coverage: manifest.Coverage.OfMounts()}
		}
	}
	return nil
}

// seriesMounts returns the mounts of the last backup of the same paths. The parent may lack those: its job may have
// run at the same time as that one, or while that one could not be opened.
//
// It fails while they are only out of reach. A key that is lost must not stop the source's backups.
func (g *Gateway) seriesMounts(ctx context.Context, request *api.BeginRequest, reply *api.BeginReply) (*api.Coverage, error) {
	series, _ := g.Keys.Series(request.Source, request.Outline, g.Clock.Now())
	for last := range g.latest(request.Source, series) {
		if reply.ParentManifest != nil && bytes.Equal(last.Id, reply.Parent) {
			break
		}
		if last.Tracked && !last.HasMounts {
			return new(api.Coverage), nil
		}
		manifest, err := g.manifestForMounts(ctx, last)
		if err == nil {
			return &api.Coverage{Mounts: manifest.Coverage.GetMounts(), SnapshotMount: manifest.Coverage.GetSnapshotMount()}, nil
		}
		if last.HasMounts && !last.Damaged && vault.KindOf(err) != vault.Damaged {
			return nil, vault.Errorf(vault.Unavailable, "a missing mount would go unnoticed, since the last backup cannot be opened now: %v", err.Error())
		}
	}
	return nil, nil
}

// manifestForMounts troubles the other site only for a backup that is known to have mounts.
func (g *Gateway) manifestForMounts(ctx context.Context, b *catalog.Backup) (*api.Manifest, error) {
	if b.HasMounts {
		return g.Keys.StartRead(b).ManifestFromEitherSite(ctx)
	}
	return g.Manifest(ctx, b)
}

func hasMounts(manifest *api.Manifest) bool {
	return manifest.Coverage.OfMounts() != nil || len(manifest.Coverage.GetSnapshotMount()) > 0
}
