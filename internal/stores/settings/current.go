package settings

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/batch"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A node's own map may be of any age, and its twin's as old. Only cell 0 can say what is current.

// otherSiteWait is how long a confirmation waits for one site once the other has answered. Either has every
// change that was acknowledged, but one may also have a change that is listed and has yet to reach the other.
const otherSiteWait = time.Second

var (
	confirmMethod = wire.NewMethod[FetchRequest, FetchReply]("settings.confirm", vault.RoleNode, wire.NeedsLeader)
	borrowMethod  = wire.NewMethod[FetchRequest, FetchReply]("settings.confirm-for", vault.RoleNode, wire.Ordinary)
	confirmLimits = batch.Limits{InFlight: 4, BatchWeight: 1 << 20, QueueWeight: 1 << 20, Gap: 25 * time.Millisecond}
)

// Confirm returns once this node's map has every change that was acknowledged before the call.
// It fails as Unavailable if no cell 0 that has caught up with its twin is in reach.
func (s *Service) Confirm(ctx context.Context) error {
	if _, err := s.confirmations.Do(ctx, struct{}{}, 1); err != nil {
		return vault.Errorf(vault.Unavailable, "neither site's cell 0 confirms the holds, policies and credentials: %s", err.Error())
	}
	return nil
}

// ConfirmAtBothSites is Confirm that also brings what either site has added to the records alone.
func (s *Service) ConfirmAtBothSites(ctx context.Context) error {
	var both errgroup.Group
	for at := range vault.Site(vault.Sites) {
		both.Go(func() error { return s.ask(ctx, confirmMethod, s.config.Peers.Cell(at, 0)) })
	}
	return both.Wait()
}

func (s *Service) confirmBatch(waiting []struct{}) ([]struct{}, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*site.ElectionPatience)
	defer cancel()
	// A node may have no way to cell 0 while its cellmates have. Its failure would be taken for the whole cell's.
	members := s.config.Peers.Members()
	answers, failed := make(chan error, 1+len(members)), make(chan struct{})
	go func() {
		err := s.askCellsZero(ctx)
		if answers <- err; err != nil {
			close(failed)
		}
	}()
	for _, member := range members {
		go func() {
			select {
			case <-failed:
			case <-time.After(2 * otherSiteWait):
			case <-ctx.Done():
				answers <- context.Cause(ctx)
				return
			}
			answers <- s.ask(ctx, borrowMethod, s.config.Peers.Node(member.NodeID()))
		}()
	}
	var first error
	for range cap(answers) {
		err := <-answers
		if err == nil {
			return waiting, nil
		}
		first = cmp.Or(first, err)
	}
	return waiting, first
}

func (s *Service) ask(ctx context.Context, method wire.Method[FetchRequest, FetchReply], to wire.Caller) error {
	reply, err := method.Call(ctx, to, s.having())
	if err != nil {
		return err
	}
	if err := s.use(reply.Map); err != nil {
		return err
	}
	return s.pullRecords(ctx, vault.NodeID(reply.Node), reply.Records)
}

func (s *Service) serveBorrow(ctx context.Context, from *vault.Identity, request *FetchRequest) (*FetchReply, error) {
	if err := s.askCellsZero(ctx); err != nil {
		return nil, err
	}
	return s.serveFetch(ctx, from, request)
}

func (s *Service) askCellsZero(ctx context.Context) error {
	answers := make(chan error, vault.Sites)
	for at := range vault.Site(vault.Sites) {
		go func() { answers <- s.ask(ctx, confirmMethod, s.config.Peers.Cell(at, 0)) }()
	}
	if <-answers != nil {
		return <-answers
	}
	select {
	case <-answers: //nolint:errcheck // one site is enough
	case <-time.After(otherSiteWait):
	}
	return nil
}

// use is take for a caller that needs the map in force, and not on disk.
func (s *Service) use(m *site.Map) error {
	if m == nil || !s.having().lacks(m) {
		return nil
	}
	if err := s.take(m); s.having().lacks(m) {
		return err
	}
	return nil
}

// readCurrent reads the map and the records behind a barrier, in cell 0.
func (s *Service) readCurrent(ctx context.Context) (*site.Map, error) {
	if s.config.Peers.Self().Cell != 0 {
		return nil, vault.Errorf(vault.Invalid, "only cell 0 has the current map")
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	s.config.Records.TakeLog()
	m, err := s.readLog()
	if err == nil {
		err = s.use(m)
	}
	return s.Map(), err
}

func (s *Service) serveConfirm(ctx context.Context, _ *vault.Identity, request *FetchRequest) (*FetchReply, error) {
	if !s.config.Open() {
		return nil, vault.Errorf(vault.Unavailable, "%s has yet to catch up with the other site", s.config.Peers.Self().Name)
	}
	m, err := s.readCurrent(ctx)
	if err == nil {
		err = s.checkNoSplit(ctx)
	}
	if !request.lacks(m) {
		m = nil
	}
	return s.withRecords(&FetchReply{Map: m}), err
}

func (s *Service) serveCurrent(ctx context.Context, _ *vault.Identity, _ *api.GetMapRequest) (*api.GetMapReply, error) {
	alone := !s.config.Open()
	m, err := s.readCurrent(ctx)
	return &api.GetMapReply{Map: m, Alone: alone}, err
}
