package gateway

import (
	"context"
	"runtime"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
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
	// One credential gets no more than bulkEach of that, so that its crowd has nobody else refused.
	bulkEach = bulkHeld * 7 / 8
)

// bulkQueue lets large puts in by turns. Only each credential's first put waits for room to run, so credentials
// alternate, however many puts one of them has sent.
type bulkQueue struct {
	lines   pace.Turns
	running *semaphore.Weighted

	mu     sync.Mutex
	held   int64
	heldBy map[string]int64
}

func newBulkQueue() *bulkQueue {
	running := min(max(runtime.GOMAXPROCS(0)*bulkPerThread, api.MaxBatchBytes), bulkRunning)
	return &bulkQueue{lines: pace.Turns{Each: 1}, running: semaphore.NewWeighted(int64(running)), heldBy: map[string]int64{}}
}

// enter waits until a put may run. The caller then calls leave.
func (q *bulkQueue) enter(ctx context.Context, credential string, size int64) error {
	if !q.hold(credential, size) {
		return vault.Errorf(vault.Busy, "the node is storing all that it can")
	}
	defer pace.Queue(ctx)()
	leaveLine, err := q.lines.Enter(ctx, credential)
	if err == nil {
		err = q.running.Acquire(ctx, size)
		leaveLine()
	}
	if err != nil {
		q.unhold(credential, size)
		return vault.Errorf(vault.Unavailable, "a put was given up while it waited: %v", context.Cause(ctx))
	}
	return nil
}

func (q *bulkQueue) leave(credential string, size int64) {
	q.running.Release(size)
	q.unhold(credential, size)
}

func (q *bulkQueue) hold(credential string, size int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.held+size > bulkHeld || q.heldBy[credential]+size > bulkEach {
		return false
	}
	q.held += size
	q.heldBy[credential] += size
	return true
}

func (q *bulkQueue) unhold(credential string, size int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.held -= size
	q.heldBy[credential] -= size
	if q.heldBy[credential] == 0 {
		delete(q.heldBy, credential)
	}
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
		if err := g.bulk.enter(ctx, from.Serial, size); err != nil {
			return nil, err
		}
		defer g.bulk.leave(from.Serial, size)
	}
	permit, err := g.putPermit(ctx, from, request.Upload, request.StoredBytes()) // only now, since the wait may have been long
	if err != nil {
		return nil, err
	}
	reply, err := g.put(ctx, from, permit, request)
	return reply, g.Committer.UnlessRoomComes(ctx, upload, vault.Busy, err)
}
