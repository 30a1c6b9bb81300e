package cleanup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// Any node of a cell takes these calls, and all may be repeated.
var (
	runMethod     = wire.NewMethod[RunRequest, Empty]("cleanup.run", vault.RoleNode, wire.NeedsLeader)
	sweepMethod   = wire.NewMethod[SweepRequest, Empty]("cleanup.sweep", vault.RoleNode, wire.Ordinary)
	marksMethod   = wire.NewMethod[MarksRequest, MarksReply]("cleanup.marks", vault.RoleNode, wire.Ordinary)
	savedMethod   = wire.NewMethod[SavedRequest, SavedReply]("cleanup.saved", vault.RoleNode, wire.Ordinary)
	surveyMethod  = wire.NewMethod[Empty, Survey]("cleanup.survey", vault.RoleNode, wire.Ordinary)
	expireMethod  = wire.NewMethod[Empty, Survey]("cleanup.expire", vault.RoleNode, wire.Ordinary)
	compactMethod = wire.NewMethod[Empty, Survey]("cleanup.compact", vault.RoleNode, wire.Ordinary)
)

func (s *Service) register() {
	handleAtLeader(s, runMethod, s.runCycles)
	handleAtLeader(s, sweepMethod, s.sweep)
	handleAtLeader(s, marksMethod, func(ctx context.Context, t *tenure, request *MarksRequest) (*MarksReply, error) {
		return t.marker.page(ctx, t.ctx, request)
	})
	savedMethod.Handle(s.Server, s.shelf.serve)
	surveyMethod.Handle(s.Server, s.serveSurvey)
	expireMethod.Handle(s.Server, s.serveExpire)
	releaseMethod.Handle(s.Server, s.serveRelease)
	compactMethod.Handle(s.Server, s.serveCompact)
	api.GC.Handle(s.Server, s.gc)
}

// handleAtLeader has the cell's leader serve a method. Other nodes pass a call on, once.
func handleAtLeader[Request, Reply any](
	s *Service, method wire.Method[Request, Reply], serve func(context.Context, *tenure, *Request) (*Reply, error),
) {
	direct := method
	direct.Name += ".leader"
	direct.Handle(s.Server, func(ctx context.Context, _ *vault.Identity, request *Request) (*Reply, error) {
		t := s.tenure.Load()
		if t == nil {
			return nil, errNoLeader
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(t.ctx, cancel)()
		reply, err := serve(ctx, t, request)
		if err != nil && (ctx.Err() != nil || t.ctx.Err() != nil) {
			return nil, errNoLeader
		}
		return reply, err
	})
	method.Handle(s.Server, func(ctx context.Context, _ *vault.Identity, request *Request) (*Reply, error) {
		leader, _ := s.Log.Leader()
		if leader == 0 {
			return nil, errNoLeader
		}
		return direct.Call(ctx, s.Peers.Node(leader), request)
	})
}

var errNoLeader = vault.Errorf(vault.Unavailable, "it has no leader")

// eachCell calls a site's cells at once, and gives up on all when one fails.
func (s *Service) eachCell(ctx context.Context, at vault.Site, cells int, call func(context.Context, vault.CellID) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for id := range cells {
		group.Go(func() error {
			if err := call(ctx, vault.CellID(id)); err != nil {
				return fmt.Errorf("cell %d at %s: %w", id, s.Peers.Map().Sites[at].Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}
