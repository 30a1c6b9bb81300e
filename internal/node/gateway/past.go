package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/twin"
)

// Imports judges the backups that bring their dates along (R31).
type Imports interface {
	// Admit refuses a past that the caller may not give an upload. It completes the past's holds.
	Admit(ctx context.Context, from *vault.Identity, u *catalog.Upload, past *api.Past) error
	// Reserve keeps the other site from adding the same backup meanwhile. The upload must be open there.
	Reserve(ctx context.Context, u *catalog.Upload) error
	// Admitted follows the commit, which is not acknowledged without it.
	Admitted(ctx context.Context, from *vault.Identity, id vault.BackupID, past *api.Past) error
}

// terms judges what a commit asks for beyond its files, and returns an object's terms.
func (g *Gateway) terms(ctx context.Context, from *vault.Identity, u *catalog.Upload, request *api.CommitRequest) (*twin.Terms, error) {
	object := request.Manifest.GetObject()
	if request.Past == nil {
		return g.Objects.Terms(ctx, from, u, object)
	}
	if object != nil && (request.Past.Archive == "" || object.Kind != api.Object_VERSION || object.HasRivals()) {
		return nil, vault.Errorf(vault.Invalid, "of objects, only an archive's versions can be dated")
	}
	if err := g.Imports.Admit(ctx, from, u, request.Past); err != nil {
		return nil, err
	}
	if request.Past.BesideDamaged { // which has its name
		request.Once = false
	}
	if object == nil {
		return nil, nil
	}
	return g.Objects.TermsOfImport(ctx, u, object)
}
