package packs

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/api"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// A lone pack is written at one site, for a backup that is to be parked (R24). The other site copies it when it first
// needs it: for that backup's commit, for an upload that finds one of its chunks, or as it catches up.
// All of those ask the same node, so that the pack crosses the link once.

var pullMethod = wire.NewMethod[DescribeRequest, api.Empty]("packs.pull", vault.RoleNode, wire.Ordinary)

// NewLonePack names a lone pack for about these chunks.
func (s *Service) NewLonePack(where Placement, chunks []pack.Chunk) vault.PackID {
	if sealedBytes(chunks) < ownPackBytes {
		return s.NewGroupPack(nil).Lone()
	}
	return s.NewPack(where, chunks).Lone()
}

// storesAt reports whether a new pack is written at a site.
func (s *Service) storesAt(id vault.PackID, at vault.Site) bool {
	return !id.IsLone() || at == s.self.SiteID()
}

// Puller returns the node of this cell that should copy a pack from the twin.
func (s *Service) Puller(id vault.PackID) wire.Caller {
	best, highest := s.self, uint64(0)
	for _, node := range s.config.Peers.Members() {
		rank := site.Rendezvous(binary.BigEndian.Uint64(id[8:]), uint64(node.Id))
		if rank > highest && !node.Leaving && s.config.Peers.Alive(node.NodeID()) {
			best, highest = node, rank
		}
	}
	return s.config.Peers.Node(best.NodeID())
}

// pullOnce is Pull, by its Puller for a lone pack.
func (s *Service) pullOnce(ctx context.Context, id vault.PackID) error {
	if id.IsLone() {
		_, err := pullMethod.Call(ctx, s.Puller(id), &DescribeRequest{Pack: id[:]})
		return cmp.Or(s.config.Log.Barrier(ctx), err)
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return err
	}
	return s.Pull(ctx, id)
}

func (s *Service) servePull(ctx context.Context, _ *vault.Identity, request *DescribeRequest) (*api.Empty, error) {
	id, err := vault.ID16[vault.PackID](request.Pack)
	if err != nil {
		return nil, err
	}
	if err := s.config.Log.Barrier(ctx); err != nil {
		return nil, err
	}
	return new(api.Empty), s.Pull(ctx, id)
}
