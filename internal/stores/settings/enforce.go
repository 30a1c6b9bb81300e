package settings

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/pace"
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// The first goes to any node of a cell, which passes it on to its leader as the second.
var (
	enforceMethod = wire.NewMethod[Notice, Noted]("settings.enforce", vault.RoleNode, wire.NeedsLeader)
	informMethod  = wire.NewMethod[Notice, Noted]("settings.inform", vault.RoleNode, wire.Ordinary)
)

// Spread returns once this node's map and records are in force in every catalog cell of both sites: each node that
// its cell's leader reaches has them. Otherwise it fails as Unknown, and names the cells.
func (s *Service) Spread(ctx context.Context) error { return s.spreadAt(ctx, 0, 1) }

// SpreadHere is Spread at this site alone.
func (s *Service) SpreadHere(ctx context.Context) error {
	return s.spreadAt(ctx, s.config.Peers.Self().SiteID())
}

// TakeLogged takes up the map in this node's log without waiting for Run to.
func (s *Service) TakeLogged() {
	if logged, err := s.readLog(); err == nil {
		s.warn(s.use(logged))
	}
}

func (s *Service) spreadAt(ctx context.Context, sites ...vault.Site) error {
	s.TakeLogged() // after a change to the records, it may list a cell that has just opened
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var (
		notice  = s.notice()
		m       = s.Map()
		asking  sync.WaitGroup
		mu      sync.Mutex // guards lacking and cause
		lacking []string
		cause   error
	)
	for _, cell := range m.OpenCells() {
		for _, at := range sites {
			asking.Go(func() {
				err := pace.Retry(ctx, site.ElectionPatience, func() error {
					_, err := enforceMethod.Call(ctx, s.config.Peers.Cell(at, cell), notice)
					return err
				})
				if err != nil {
					mu.Lock()
					defer mu.Unlock()
					cause = err
					lacking = append(lacking, fmt.Sprintf("cell %d of %s", cell, m.Sites[at].Name))
				}
			})
		}
	}
	if asking.Wait(); len(lacking) > 0 {
		slices.Sort(lacking)
		return vault.Errorf(vault.Unknown, "the change is recorded, but may not yet be in force in %s: repeat the command to finish it (%v)",
			strings.Join(lacking, ", "), cause.Error())
	}
	return nil
}

func (s *Service) serveEnforce(ctx context.Context, from *vault.Identity, notice *Notice) (*Noted, error) {
	if err := s.catchUp(ctx, from, notice); err != nil {
		return nil, err
	}
	leader, _ := s.config.Log.Leader()
	if leader == 0 {
		return nil, vault.Errorf(vault.Unavailable, "%s has no leader", s.config.Peers.Self().Name)
	}
	return informMethod.Call(ctx, s.config.Peers.Node(leader), notice)
}

func (s *Service) catchUp(ctx context.Context, from *vault.Identity, notice *Notice) error {
	if s.misses(notice) {
		if err := s.fetch(ctx, s.config.Peers.Node(from.Node)); s.misses(notice) {
			return vault.Errorf(vault.Unavailable, "%s cannot fetch the map: %v", s.config.Peers.Self().Name, err)
		}
	}
	return nil
}

// serveInform runs on a leader. A member that it cannot reach serves nothing once its lease has run out, until the others have shown it the map.
func (s *Service) serveInform(ctx context.Context, from *vault.Identity, notice *Notice) (*Noted, error) {
	if err := s.catchUp(ctx, from, notice); err != nil {
		return nil, err
	}
	peers := s.config.Peers
	var members errgroup.Group
	var missed atomic.Bool
	var informed, saved atomic.Int64 // voters
	voters := s.config.Log.Voters()
	for _, member := range peers.Members() {
		members.Go(func() error {
			reply, err := s.bringUp(ctx, member, notice)
			if reply == nil {
				missed.Store(true)
			} else if slices.Contains(voters, member.NodeID()) {
				informed.Add(1)
				if !reply.Unsaved {
					saved.Add(1)
				}
			}
			return err
		})
	}
	if err := members.Wait(); err != nil {
		return nil, vault.Rekind(vault.Unavailable, err)
	}
	if informed.Load() <= int64(len(voters)/2) {
		return nil, vault.Errorf(vault.Unavailable, "%s cannot reach most of its cell", peers.Self().Name)
	}
	if saved.Load() <= int64(len(voters)/2) { // old data folders would undo the change (R16)
		return nil, vault.Errorf(vault.Unavailable, "most nodes of %s's cell cannot write to their state folders", peers.Self().Name)
	}
	if missed.Load() && !pace.Sleep(ctx, leaseWait) {
		return nil, vault.Errorf(vault.Unavailable, "a node of %s's cell may still go by its old map", peers.Self().Name)
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, vault.NoEffect(err)
	}
	if leader, _ := s.config.Log.Leader(); leader != peers.Self().NodeID() {
		return nil, vault.Errorf(vault.Unavailable, "%s no longer leads its cell", peers.Self().Name)
	}
	return &Noted{}, nil
}

// bringUp returns a member's reply once it has a map, or nil if it is down.
func (s *Service) bringUp(ctx context.Context, member *site.Node, notice *Notice) (*FetchReply, error) {
	to := s.config.Peers.Node(member.NodeID())
	for offered := false; ; offered = true {
		switch reply, err := fetchMethod.Call(ctx, to, &FetchRequest{OnlyAsk: true}); {
		case err != nil && wire.Down(to):
			return nil, nil
		case err == nil && !notice.isNewsTo(reply.Version, reply.Lineage) && reply.Records.Covers(notice.Records):
			return reply, nil
		case err != nil:
			return nil, err
		case offered:
			return nil, vault.Errorf(vault.Unavailable, "%s has not taken up the map", member.Name)
		}
		_, _ = offerMethod.Call(ctx, to, &Offer{Map: s.Map(), Records: notice.Records}) // a node whose disk is full fails, and uses the map all the same
	}
}
