package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// peek tells a backup that has no upload which chunks are stored, so that it can choose which to split.
// It gives only refs that the parent has, since the Save may use no others (R4).
func (g *Gateway) peek(ctx context.Context, from *vault.Identity, request *api.PeekRequest) (*api.PeekReply, error) {
	if len(request.Ids)%idSize != 0 || len(request.Ids) > api.MaxBatchChunks*idSize {
		return nil, vault.Errorf(vault.Invalid, "a peek holds up to %d IDs of %d bytes", api.MaxBatchChunks, idSize)
	}
	if _, _, err := g.Twin.Admit(ctx, from, request.Begin); err != nil {
		return nil, err
	}
	leave, err := g.checks.Enter(ctx, from.Name)
	if err != nil {
		return nil, err
	}
	defer leave()
	_, parent, err := g.parentOfSave(request.Begin.Source, request.Parent)
	if err != nil {
		return nil, err
	}
	parentRefs, err := catalog.Union(parent.Parts)
	if err != nil {
		return nil, err
	}
	ids := make([]vault.ChunkID, len(request.Ids)/idSize)
	for i := range ids {
		ids[i] = vault.ChunkID(request.Ids[i*idSize:])
	}
	refs, stored := g.Index.Lookup(ctx, ids), make([]bool, len(ids))
	for i, ref := range refs {
		if stored[i] = !ref.IsZero(); !parentRefs.Has(ref) {
			refs[i] = vault.Ref{}
		}
	}
	return &api.PeekReply{Stored: stored, Inherited: vault.AppendRefs(nil, refs)}, nil
}
