package status

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

const (
	reachPatience = 5 * time.Second
	// maxReached is how many of the following cells each one tries. In a ring, some pair still lies across any split of the site.
	maxReached = 16
)

var askReach = wire.NewMethod[api.Reach, api.Reach]("status.reach", vault.RoleNode, wire.AnyStage)

// addUnreached has the cells that work try each other, site by site. So one that is down holds up nothing here.
func (s *Service) addUnreached(ctx context.Context, reply *api.StatusReply) {
	var asking sync.WaitGroup
	self := s.config.Peers.Self()
	for at, status := range reply.Sites {
		var working, others []uint32
		for id, cell := range status.Cells {
			if cell.HasLeader() && !cell.Unused {
				working = append(working, uint32(id))
			} else if cell.Split() {
				others = append(others, uint32(id))
			}
		}
		for i, id := range working {
			cell, next := status.Cells[id], slices.Concat(working[i+1:], working[:i])
			if uint32(at) == self.Site && id == self.Cell {
				cell.Unreached = others // another node's view may show them at work
			} else if len(next) > 0 {
				asking.Go(func() {
					found, _ := askReach.Call(ctx, s.config.Peers.Cell(vault.Site(at), vault.CellID(id)), &api.Reach{Cells: next[:min(len(next), maxReached)]})
					cell.Unreached = found.GetCells() // a node of an older release cannot say
				})
			}
		}
	}
	asking.Wait()
}

func (s *Service) serveReach(ctx context.Context, _ *vault.Identity, request *api.Reach) (*api.Reach, error) {
	ctx, cancel := context.WithTimeout(ctx, reachPatience)
	defer cancel()
	peers, failed := s.config.Peers, make([]error, len(request.Cells))
	var asking sync.WaitGroup
	for i, id := range request.Cells {
		if int(id) < len(peers.Map().Cells) {
			asking.Go(func() {
				_, failed[i] = ping.Call(ctx, peers.Cell(peers.Self().SiteID(), vault.CellID(id)), new(api.Empty))
			})
		}
	}
	asking.Wait()
	reply := new(api.Reach)
	for i, id := range request.Cells {
		if failed[i] != nil {
			reply.Cells = append(reply.Cells, id)
		}
	}
	return reply, nil
}

// CellsUnreached counts the site's cells in use that do not answer this node. It tries only those that follow its own.
func (s *Service) CellsUnreached(ctx context.Context) int {
	cells, own := s.config.Peers.Map().Cells, int(s.config.Peers.Self().Cell)
	request := new(api.Reach)
	for step := 1; step < len(cells) && len(request.Cells) < maxReached; step++ {
		if id := (own + step) % len(cells); cells[id].TakesPacks() {
			request.Cells = append(request.Cells, uint32(id))
		}
	}
	reply, _ := s.serveReach(ctx, nil, request) // it never fails
	return len(reply.Cells)
}
