package backup

import (
	"context"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// The cluster spares for the next try only what a checkpoint has logged. So an upload takes
// one whenever its age has grown by half, and at least every mostUnlogged.
const mostUnlogged = time.Minute

// checkpointDue reports whether enough is unlogged to be worth a pause.
func (u *upload) checkpointDue() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.grants) > 0 && time.Since(u.began)-u.loggedAt >= min(u.loggedAt/2, mostUnlogged)
}

// leave logs what a failed upload has stored, if that takes only a moment. No other call may be under way.
func (u *upload) leave(ctx context.Context, failure error) {
	u.mu.Lock()
	request := &api.RenewRequest{Upload: u.id[:], Checkpoint: true, Grants: u.grants}
	u.mu.Unlock()
	if kind := vault.KindOf(failure); len(request.Grants) == 0 || kind == vault.Full || kind == vault.Denied {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewell)
	defer cancel()
	_, _ = api.Renew.Call(ctx, u.route.With(remote.Brief), request) // if not, the next try sends more
}
