package gateway

import (
	"context"
	"runtime"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/node/quota"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

const (
	// A put of bulkPutBytes or more waits for its turn before any work is done on it.
	bulkPutBytes = 256 << 10
	// bulkRunning keeps a cell's puts within its disks' queues. Past those, a pack that one
	// disk refuses has been written to eleven others in vain, and the retries feed the overload.
	bulkRunning = 32 << 20
	// A put under way keeps about a core busy, and more only stand in front of small calls.
	bulkPerThread = 4 << 20
	// bulkHeld, which includes those that wait, leaves half of the clients' memory to small calls.
	bulkHeld = 512 << 20
)

// bulkQueue lets large puts in by turns.
type bulkQueue struct{ held, running *semaphore.Weighted }

func newBulkQueue() *bulkQueue {
	running := min(max(runtime.GOMAXPROCS(0)*bulkPerThread, api.MaxBatchBytes), bulkRunning)
	return &bulkQueue{semaphore.NewWeighted(bulkHeld), semaphore.NewWeighted(int64(running))}
}

func (g *Gateway) putInTurn(ctx context.Context, from *vault.Identity, request *api.PutRequest) (*api.PutReply, error) {
	upload, err := vault.ID16[vault.BackupID](request.Upload)
	if err != nil {
		return nil, err
	}
	if g.Cleanup.MakingRoom(upload) {
		return nil, vault.Errorf(vault.Busy, "the cluster is full, and cleanup is making room")
	}
	if size := int64(min(request.StoredBytes(), api.MaxBatchBytes)); size >= bulkPutBytes {
		if !g.bulk.held.TryAcquire(size) {
			return nil, vault.Errorf(vault.Busy, "the node is storing all that it can")
		}
		defer g.bulk.held.Release(size)
		if g.bulk.running.Acquire(ctx, size) != nil {
			return nil, vault.Errorf(vault.Unavailable, "a put was given up while it waited: %v", context.Cause(ctx))
		}
		defer g.bulk.running.Release(size)
	}
	permit, err := g.putPermit(ctx, from, request.Upload, request.StoredBytes()) // only now, since the wait may have been long
	if err != nil {
		return nil, err
	}
	reply, err := g.put(ctx, from, permit, request)
	return reply, g.unlessRoomComes(ctx, upload, vault.Busy, err)
}

// unlessRoomComes keeps the leftovers of interrupted backups from causing a refusal.
func (g *Gateway) unlessRoomComes(ctx context.Context, upload vault.BackupID, instead vault.Kind, err error) error {
	if vault.KindOf(err) == vault.Full && !quota.Refused(err) && g.Cleanup.MakeRoom(ctx, upload) {
		return vault.Errorf(instead, "%v; cleanup is making room", err.Error())
	}
	return err
}
