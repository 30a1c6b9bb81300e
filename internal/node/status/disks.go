package status

import (
	"context"
	"sync"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var swapDisks = wire.NewMethod[api.Disks, api.Disks]("status.disks", vault.RoleNode, wire.AnyStage)

// Introduce tells the node's cellmates where its data is, so that they can name the disk when it is down, and learns the same of them.
func (s *Service) Introduce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, nodePatience)
	defer cancel()
	var asking sync.WaitGroup
	for _, member := range s.config.Peers.Members() {
		asking.Go(func() {
			theirs, _ := swapDisks.Call(ctx, s.config.Peers.Node(member.NodeID()), s.knownDisks()) // one that is down will call
			s.noteDisks(member.Id, theirs)
		})
	}
	asking.Wait()
}

func (s *Service) serveDisks(_ context.Context, from *vault.Identity, theirs *api.Disks) (*api.Disks, error) {
	s.noteDisks(uint32(from.Node), theirs)
	return s.knownDisks(), nil
}

// noteDisks prefers a node's own word to what others remember.
func (s *Service) noteDisks(sender uint32, disks *api.Disks) {
	for id, disk := range disks.GetByNode() {
		if id == sender {
			s.disks.Store(id, disk)
		} else {
			s.disks.LoadOrStore(id, disk)
		}
	}
}

func (s *Service) knownDisks() *api.Disks {
	known := &api.Disks{ByNode: map[uint32]string{}}
	for id, disk := range s.disks.Range {
		known.ByNode[id.(uint32)] = disk.(string)
	}
	known.ByNode[s.config.Peers.Self().Id] = s.config.Dir
	return known
}
