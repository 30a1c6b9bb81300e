package backup

import (
	"context"
	"errors"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ticketTrust is how long a ticket is used for, well within its life.
const ticketTrust = time.Minute

// errSaveTooLarge has a backup go on with an upload, whose Puts can be divided, once its Save is known to have failed.
var errSaveTooLarge = vault.Errorf(vault.Stale, "the backup is too large to cross its link in one piece")

// divisibleBytes returns how much of a Commit or a Save an upload would send in Puts instead.
func divisibleBytes(request any) int {
	if save, isSave := request.(*api.SaveRequest); isSave {
		return len(save.Chunks.GetSealed()) + api.TotalBytes(save.Nodes)
	}
	return 0
}

// conclude sends a Commit or a Save, with a ticket in its field for that (R18).
// After an error that is not vault.Unknown, no backup was made or changed, and none will be.
func conclude[Request any](
	interrupt context.Context, u *upload, method wire.Method[Request, api.CommitReply], request *Request, ticket **api.Ticket,
) (reply *api.CommitReply, err error) {
	// The heartbeat's failures no longer count: a commit that succeeds ends the upload too.
	ctx, cancel := context.WithCancel(context.WithoutCancel(interrupt))
	defer cancel()
	defer context.AfterFunc(interrupt, func() { time.AfterFunc(farewell, cancel) })()
	unknown, trustedUntil := false, u.began.Add(ticketTrust)
	*ticket = u.ticket
	err = u.do(ctx, u.patient(false), func(_ vault.Site, node wire.Caller) (err error) {
		if !time.Now().Before(trustedUntil) {
			asked := time.Now()
			fresh, err := api.GetTicket.Call(ctx, node, &api.TicketRequest{Request: u.id[:], Cell: uint32(u.id.Cell())})
			if err != nil {
				return vault.NoEffect(err)
			}
			*ticket, trustedUntil = fresh, asked.Add(ticketTrust)
		}
		sending, done := u.route.UntilOversize(ctx, divisibleBytes(request))
		defer done()
		if reply, err = method.Call(sending, node, request); vault.KindOf(err) == vault.Unavailable {
			trustedUntil = time.Time{} // the cell may have restarted
		}
		unknown = unknown || vault.KindOf(err) == vault.Unknown || err != nil && ctx.Err() != nil
		if vault.Transient(err) && errors.Is(context.Cause(sending), wire.ErrTooLarge) {
			return errSaveTooLarge
		}
		return err
	})
	// The end of the upload shows that it made no backup, but not that it left an earlier one's keep and lock alone.
	once, _ := any(request).(interface{ GetOnce() bool })
	mayHaveProlonged := unknown && once != nil && once.GetOnce()
	switch {
	case err == nil || vault.KindOf(err) == vault.NotFound:
	case !unknown:
		u.abort(ctx)
	case u.ended(ctx):
		// An earlier try may be on its way still. With the upload ended, asking about it settles the matter.
		route := u.route.With(u.route.Retry.OverSlowLinks())
		made, again := call(ctx, u, route, api.Commit, &api.CommitRequest{Upload: u.id[:]})
		if again == nil {
			return made, nil
		}
		unknown = vault.KindOf(again) != vault.NotFound
	}
	switch kind := vault.KindOf(err); {
	case err == nil:
		return reply, nil
	case mayHaveProlonged && kind != vault.Locked && (kind == vault.NotFound || !unknown):
		return nil, vault.Errorf(vault.Unknown,
			"backup %s was not made, but an earlier one of that name may have got its keep or lock: repeat the command (%v)", u.id, err)
	case kind == vault.NotFound:
		return nil, u.lost(err)
	case unknown:
		return nil, vault.Errorf(vault.Unknown, "backup %s may or may not be committed: look for it with lockvault list (%v)", u.id, err)
	}
	return nil, vault.NoEffect(err)
}

// abort ends an open upload if that takes only a moment. One that it cannot reach times out.
func (u *upload) abort(ctx context.Context) {
	if u.unopened == nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewell)
		defer cancel()
		u.ended(ctx)
	}
}

// ended ends the upload, and reports whether it has. An abort is refused as Failed if a commit ended it first.
func (u *upload) ended(ctx context.Context) bool {
	route := u.route.With(remote.Brief.OverSlowLinks())
	_, err := api.Abort.Call(ctx, route, &api.AbortRequest{Upload: u.id[:], Unanswered: u.unopened})
	return err == nil || vault.KindOf(err) == vault.Failed
}
