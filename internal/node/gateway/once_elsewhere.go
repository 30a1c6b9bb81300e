package gateway

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/node/names"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
	"github.com/lockvault/lockvault/internal/stores/keys"
)

// This cell's log does not have every backup of a name. The twin may have parked one, or hold one back. And a source
// whose first backup ran while a cell was added has backups in two cells. So a stream that is saved once asks them all (R22).
//
// Rivals in two cells exclude each other as each reserves the name before it asks. At least one sees the other's reservation.

// nameCall returns the cell's newest backup of a name, if it has any, and its fingerprint.
var nameCall = wire.NewMethod[NameRequest, api.StreamReply]("gateway.name", vault.RoleNode, wire.NeedsLeader)

// checkNameElsewhere fails if another log has other bytes under the name, or if the twin has parked the same ones.
// An upload that is to be parked asks only its own site.
func (g *Gateway) checkNameElsewhere(ctx context.Context, u *catalog.Upload, manifest *api.Manifest) error {
	if !g.guardsInLog() {
		return nil
	}
	var asking errgroup.Group
	ask := func(at vault.Site, cell vault.CellID) {
		asking.Go(func() error {
			request := &NameRequest{Source: u.Source, Name: keys.NameOf(manifest), FromTwin: cell == u.ID().Cell()}
			reply, err := nameCall.Call(ctx, g.Peers.Cell(at, cell), request)
			if err != nil || reply.Backup == nil {
				return err
			}
			if err := g.checkSameBytes(ctx, manifest, reply.Fingerprint, reply.Backup); err != nil || !request.FromTwin {
				return err
			}
			return errStillParked(vault.BackupID(reply.Backup.Id))
		})
	}
	sites := []vault.Site{u.ID().Home()}
	if !u.Alone {
		sites = append(sites, sites[0].Other())
		ask(sites[1], u.ID().Cell())
	}
	for _, cell := range g.Twin.OtherCellsOf(u.Source) {
		for _, at := range sites {
			ask(at, cell)
		}
	}
	return asking.Wait()
}

func (g *Gateway) serveName(ctx context.Context, _ *vault.Identity, request *NameRequest) (*api.StreamReply, error) {
	if err := g.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	state, release := g.Log.Snapshot()
	defer release()
	query := names.Query{Source: request.Source, Name: request.Name}
	if request.FromTwin {
		query.Admits = func(b *catalog.Backup) bool { return b.Parking != nil } // it has the others itself
	} else if g.Keys.NameHash(query.Source, query.Name).Reserved(state, query.Source) {
		return nil, vault.Errorf(vault.Busy, "another cell may be saving the same name of source %q", query.Source)
	}
	saved, err := g.Names.FindOnce(ctx, state, query)
	if len(saved.Backups) == 0 {
		return new(api.StreamReply), err
	}
	return &api.StreamReply{Backup: saved.Backups[0].Listing(), Fingerprint: saved.Fingerprint}, nil
}
