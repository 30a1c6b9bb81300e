package node

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/node/rebuild"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A cell that has started without its twin may be on old disks, and must restore all the same (R16).
// So it looks for the twin before each answer, and gives none that would confirm something.

// twinChecked is the Registrar of the services that answer clients. Until the cell has caught up with its twin,
// it has each of their calls checked against the twin first (R16).
type twinChecked struct{ *node }

func (r twinChecked) Register(route wire.Route) {
	if serve := route.Serve; route.Roles != vault.RoleNode && !route.Is(wire.Leased) || route.Is(wire.ForClient) {
		route.Serve = func(ctx context.Context, from *vault.Identity, request wire.Message) (wire.Message, error) {
			if r.rebuild.Stage() >= rebuild.Stage_OPEN {
				return serve(ctx, from, request)
			}
			alone, err := r.rebuild.Vouch(ctx)
			if err == nil {
				err = r.enrol.Admit(from, route.Spec) // the twin may have told of a revocation
			}
			if err != nil {
				return nil, err
			}
			if alone && route.Is(wire.NeedsTwin) {
				return nil, r.errAlone("can change or confirm nothing")
			}
			reply, err := serve(ctx, from, request)
			if alone && r.deniesUnsurely(request, reply, err) {
				return nil, r.errAlone("has no record of that, and cannot tell whether it has lost one")
			}
			if err == nil {
				noteAlone(reply, alone)
			}
			return reply, err
		}
	}
	r.server.Register(route)
}

// noteAlone has the client check, with the other site, an answer that may hold an erased backup.
func noteAlone(reply wire.Message, alone bool) {
	switch reply := reply.(type) {
	case *api.OpenReply:
		reply.Alone = alone
	case *api.ListReply:
		reply.Alone = alone
	}
}

// deniesUnsurely reports whether an answer says that a backup of this cell, or its erasure, does not exist, with no tombstone to show for it.
func (r twinChecked) deniesUnsurely(request, reply wire.Message, err error) (unsure bool) {
	var id vault.BackupID
	var unnamed error
	switch request := request.(type) {
	case *api.ListRequest:
		if err != nil || request.Erased || len(reply.(*api.ListReply).Backups) > 0 {
			return false
		}
		id, unnamed = vault.ParseBackupID(request.IdPrefix)
	case interface{ GetBackup() []byte }:
		if vault.KindOf(err) != vault.NotFound {
			return false
		}
		id, unnamed = vault.ID16[vault.BackupID](request.GetBackup())
	default:
		return false
	}
	if unnamed == nil && id.Cell() == r.peers.Self().CellID() {
		r.cell.View(func(state rsm.Reader) { unsure = catalog.GetTombstone(state, id) == nil })
	}
	return unsure
}

func (r twinChecked) errAlone(so string) error {
	return vault.Errorf(vault.Unavailable, "%s has not reached the other site since its cell started, so it %s", r.peers.Self().Name, so)
}
