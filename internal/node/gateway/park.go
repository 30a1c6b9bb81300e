package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/commit"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// An upload whose client lets it be parked is like any other until a call finds the twin away. From then on it is
// alone: it stores, claims and confirms at this site only, and its commit parks it (R24).

// aloneIfAway returns the upload as a call should treat it.
func (g *Gateway) aloneIfAway(ctx context.Context, u *catalog.Upload) (*catalog.Upload, error) {
	if u.MayPark && !u.Alone && g.Twin.TwinAway(ctx) {
		return g.Twin.GoAlone(ctx, u.ID())
	}
	return u, nil
}

// claimsOf returns what asks the sites that an upload stores at.
func (g *Gateway) claimsOf(u *upload) commit.Claims { return g.Committer.ClaimsIf(u.Alone) }

// writeKey starts to store a key at the sites that an upload stores at.
func (g *Gateway) writeKey(u *upload, key *vault.BackupKey) keys.Writing {
	if u.Alone {
		return g.Keys.WriteHere(u.id, key)
	}
	return g.Keys.Write(u.id, key)
}
