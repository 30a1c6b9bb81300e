package gateway

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/stores/packs"
)

// A backup with few changes makes two calls, Hello and Save. Neither depends on what the node remembers of the other.

// hello logs nothing, and may answer from a replica that lags: the group checks the parent again.
func (g *Gateway) hello(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
	id, alone, err := g.Twin.Admit(ctx, from, request)
	if err != nil {
		return nil, err
	}
	reply := &api.BeginReply{
		Upload: id[:], MapVersion: g.MapVersion(), MayStandIn: g.door.MayStandIn(), Load: g.entryLoad.count(), Promises: g.cellmates.Promises(0),
	}
	readKey := g.Keys.StartRead
	if reply.Promises.Quicker == nil { // or no group here should wait for it
		if isRush := g.Committer.Expect(request.Source, alone); isRush {
			readKey = g.Keys.StartReadInRush
		}
	}
	g.Log.View(func(state rsm.Reader) {
		reply.CutOff, reply.Ticket = catalog.LastCutOff(state), g.Twin.TicketFor(state, id[:])
	})
	var parent *catalog.Backup
	if !request.NoParent {
		parent = g.comparer.Parent(ctx, request, alone)
	}
	if parent == nil || parent.Damaged || parent.Unconfirmed {
		return reply, nil
	}
	if reply.ParentManifest, err = readKey(parent).Manifest(ctx); err != nil {
		return nil, vault.Rekind(vault.Stale, err) // an upload can do without it
	}
	reply.Parent, reply.Duplicates = parent.Id, g.duplicatesIn(parent.ID())
	if g.Peers.Map().Level() >= vault.LineLevel { // the Save may go to another node, which refuses a field that it does not know
		reply.RootVoucher = g.grants.Vouch(parent.ID(), reply.ParentManifest.Root)
	}
	if request.WithRoot {
		if reply.ParentRoot, err = g.parentRoot(ctx, parent.ID(), reply.ParentManifest); err != nil {
			return nil, vault.Rekind(vault.Stale, err)
		}
	}
	return reply, nil
}

// parentRoot returns a backup's sealed root, if the backup still exists once that is read (R15).
func (g *Gateway) parentRoot(ctx context.Context, id vault.BackupID, manifest *api.Manifest) ([]byte, error) {
	root, err := vault.ParsePointer(manifest.Root)
	if err != nil || root.Size > api.MaxSaveTreeBytes {
		return nil, errNotSmall
	}
	sealed, err := g.Packs.Read(ctx, []vault.Ref{root.Ref}, packs.Backup)
	if err == nil {
		err = g.Log.Barrier(ctx)
	}
	if err == nil {
		_, err = g.Twin.Backup(ctx, id)
	}
	if err != nil {
		return nil, err
	}
	return sealed[0], nil
}
