package gateway

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
)

// overwriting has a Save or a Commit of an object go on to remove the version that it has overwritten.
func overwriting[Request interface{ GetManifest() *api.Manifest }](
	g *Gateway, commit func(context.Context, *vault.Identity, Request) (*api.CommitReply, error),
) func(context.Context, *vault.Identity, Request) (*api.CommitReply, error) {
	return func(ctx context.Context, from *vault.Identity, request Request) (*api.CommitReply, error) {
		object := request.GetManifest().GetObject()
		dated, _ := any(request).(*api.CommitRequest)
		isImport := dated.GetPast() != nil && from.Has(api.Custodians) // which needs its approval instead
		if object != nil && !isImport && !api.Serves(from, from.Source) {
			return nil, vault.Errorf(vault.Denied, "only an S3 endpoint's credential may put objects")
		}
		reply, err := commit(ctx, from, request)
		if err == nil && object != nil {
			reply.Versioned = g.Objects.Versioned(vault.BackupID(reply.Backup.Id), object)
			g.Objects.Overwrite(ctx, vault.BackupID(reply.Backup.Id), object.Name())
		}
		return reply, err
	}
}

// reservationGrace is how long an endpoint has to try a commit again.
const reservationGrace = 10 * time.Second

// limitReservation follows a try at a commit that has reserved an object's name. Writes to that key at the other site
// wait until the upload ends. So it is ended if no node hears from its endpoint, which may have died or frozen (R7).
func (g *Gateway) limitReservation(id vault.BackupID) {
	var open bool
	g.Log.View(func(state rsm.Reader) { open = catalog.GetUpload(state, id) != nil })
	if !open {
		return
	}
	time.AfterFunc(reservationGrace, func() {
		ctx, cancel := context.WithTimeout(context.Background(), site.CallTimeout)
		defer cancel()
		latest, err := g.gatherSightings(ctx, &SightingsRequest{Uploads: [][]byte{id[:]}})
		if err == nil && time.Duration(latest[string(id[:])].GetAgo()) >= reservationGrace {
			_ = g.Twin.Abort(ctx, id) // if not, the leader finds it deserted later
		}
	})
}
