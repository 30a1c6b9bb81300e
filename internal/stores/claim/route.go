package claim

import (
	"context"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A wide cluster's claims on other cells pass through a front and a router (see site.Router). Those
// only carry the cells' answers. What they cannot get an answer for, the gateway claims directly.
const (
	// claimRouter is the number of the router. The index has the first.
	claimRouter = 1
	// routerPatience bounds how long one cell can hold up the claims on the others.
	routerPatience = 5 * time.Second
)

var routeMethod = wire.NewMethod[RouteRequest, RouteReply]("claim.route", vault.RoleNode)

// way is a next stop towards a site's cells.
type way struct {
	site     vault.Site
	viaFront bool
}

// routed is the answer to a whole batch. Of an unanswered ref nothing is known.
type routed struct{ missed, unanswered refset.Set }

// route starts a claim at one site. Its result waits for the answer.
func (s *Service) route(to way, refs refset.Set, epoch vault.Cycle) func(context.Context) routed {
	s.mu.Lock()
	b := s.routes[to]
	if b == nil {
		b = batch.New(limits, func(parts []part) ([]routed, error) { return s.sendRouted(to, parts) })
		s.routes[to] = b
	}
	s.mu.Unlock()
	var tickets []batch.Ticket[part, routed]
	for _, encoded := range refs.EncodeParts(partBytes) {
		tickets = append(tickets, b.Add(part{epoch, encoded}, len(encoded)))
	}
	return func(ctx context.Context) routed {
		own := routed{refset.Set{}, refset.Set{}}
		for _, ticket := range tickets {
			all, err := ticket.Wait(ctx)
			if err != nil {
				return routed{unanswered: refs}
			}
			addCommon(own.missed, all.missed, refs)
			addCommon(own.unanswered, all.unanswered, refs)
		}
		return own
	}
}

func (s *Service) sendRouted(to way, parts []part) ([]routed, error) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	var next wire.Caller
	if to.viaFront {
		next = site.Front(s.peers, to.site)
	} else {
		next = site.Router(s.peers, to.site, claimRouter)
	}
	reply, err := routeMethod.Call(ctx, next, &RouteRequest{Claims: joined(parts), PassOn: to.viaFront})
	if err != nil {
		return nil, err
	}
	var all routed
	if all.missed, err = refset.Decode(reply.Missed); err == nil {
		all.unanswered, err = refset.Decode(reply.Unanswered)
	}
	return slices.Repeat([]routed{all}, len(parts)), err
}

func (s *Service) serveRoute(ctx context.Context, _ *vault.Identity, request *RouteRequest) (*RouteReply, error) {
	refs, here, epoch := refset.Set{}, s.peers.Self().SiteID(), vault.Cycle(request.Claims.GetEpoch())
	for _, encoded := range request.Claims.GetRefs() {
		if err := refs.MergeEncoded(encoded); err != nil {
			return nil, err
		}
	}
	all := routed{refset.Set{}, refset.Set{}}
	if request.PassOn {
		all = s.route(way{site: here}, refs, epoch)(ctx)
	} else {
		ctx, cancel := context.WithTimeout(ctx, routerPatience)
		defer cancel()
		for _, asked := range s.askCells(here, refs, epoch) {
			if asked.wait(ctx, all.missed) != nil {
				all.unanswered.Merge(asked.refs)
			}
		}
	}
	return &RouteReply{Missed: all.missed.Encode(), Unanswered: all.unanswered.Encode()}, nil
}
