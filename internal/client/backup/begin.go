package backup

import (
	"context"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/remote"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// ask sends a Hello or a Begin. Where it may have opened an upload that this client will never use, it is
// withdrawn: that upload would hold cleanup up until it timed out.
func (u *upload) ask(ctx context.Context, route remote.Route, request *api.BeginRequest) (reply *api.BeginReply, err error) {
	var unanswered [vault.Sites]bool
	patient := route.With(beginRetry)
	if u.unopened != nil {
		return call(ctx, u, patient, api.Hello, request)
	}
	err = u.do(ctx, patient, func(at vault.Site, node wire.Caller) (err error) {
		reply, err = api.Begin.Call(ctx, node, request)
		unanswered[at] = err != nil && (vault.Transient(err) || ctx.Err() != nil)
		return err
	})
	for at, mayBeOpen := range unanswered {
		switch there := route.At(vault.Site(at)); {
		case !mayBeOpen:
		case err == nil:
			go withdraw(ctx, there, request) // that site may be down, and the backup need not wait for it
		default:
			withdraw(ctx, there, request)
		}
	}
	return reply, err
}

func withdraw(ctx context.Context, route remote.Route, request *api.BeginRequest) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewell)
	defer cancel()
	_, _ = api.Abort.Call(ctx, route.With(remote.BestEffort), &api.AbortRequest{Unanswered: request}) // if not, it times out
}
