package gateway

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// These take each step of a backup through the node's door.

func (g *Gateway) openAtDoor(open opener) opener {
	return func(ctx context.Context, from *vault.Identity, request *api.BeginRequest) (*api.BeginReply, error) {
		if err := g.door.Open(ctx); err != nil {
			return nil, err
		}
		return open(ctx, from, request)
	}
}

func (g *Gateway) saveAtDoor(ctx context.Context, from *vault.Identity, request *api.SaveRequest) (reply *api.CommitReply, err error) {
	stored := len(request.Chunks.GetSealed()) + len(request.Tree) + api.TotalBytes(request.Nodes)
	err = g.door.Save(ctx, from.Serial, stored, func() (err error) {
		reply, err = g.save(ctx, from, request)
		return err
	})
	return reply, err
}

func (g *Gateway) putAtDoor(ctx context.Context, from *vault.Identity, request *api.PutRequest) (reply *api.PutReply, err error) {
	upload, err := vault.ID16[vault.BackupID](request.Upload)
	if err != nil {
		return nil, err
	}
	if g.Cleanup.MakingRoom(upload) {
		return nil, vault.Errorf(vault.Busy, "the cluster is full, and cleanup is making room")
	}
	err = g.door.Put(ctx, from.Serial, request.StoredBytes(), func() error {
		permit, err := g.putPermit(ctx, from, request.Upload, request.StoredBytes()) // only now, since the wait may have been long
		if err != nil {
			return err
		}
		reply, err = g.put(ctx, from, permit, request)
		return g.Committer.UnlessRoomComes(ctx, upload, vault.Busy, err)
	})
	return reply, err
}

func (g *Gateway) promise(_ context.Context, from *vault.Identity, request *api.PromiseRequest) (*api.Promises, error) {
	if from.Has(vault.RoleNode) {
		return g.cellmates.Own(), nil
	}
	return g.cellmates.Promises(time.Duration(request.Waited)), nil
}
