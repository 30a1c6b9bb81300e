package shard

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

var patchMethod = wire.NewMethod[PutRequest, PutReply]("shard.patch", vault.RoleNode, wire.Ordinary)

// Patch has each of a pack's nodes put its patch's pieces in place of those that it holds.
func (c *Cell) Patch(ctx context.Context, nodes []uint32, patches [][]byte, begun uint64) error {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	var all errgroup.Group
	for index, node := range nodes[:min(len(nodes), len(patches))] {
		all.Go(func() error {
			_, err := patchMethod.Call(ctx, c.peers.Node(vault.NodeID(node)), &PutRequest{Shard: patches[index], Begun: begun})
			return err
		})
	}
	return all.Wait()
}

// Give has a node add some pieces to its shard, as Store.Put does.
func (c *Cell) Give(ctx context.Context, node uint32, raw []byte, begun uint64) error {
	ctx, cancel := context.WithTimeout(ctx, site.CallTimeout)
	defer cancel()
	_, err := putMethod.Call(ctx, c.peers.Node(vault.NodeID(node)), &PutRequest{Shard: raw, Begun: begun})
	return err
}

func (s *Store) servePatch(ctx context.Context, _ *vault.Identity, request *PutRequest) (*PutReply, error) {
	patch, err := pack.Parse(request.Shard)
	if err != nil {
		return nil, err
	}
	s.patching.Lock()
	defer s.patching.Unlock()
	key, reader := Key{patch.Pack, uint8(patch.Index)}, s.NewReader()
	defer reader.Close()
	raw, err := reader.Read(key, everySlot, false)
	if err != nil {
		return nil, err
	}
	held, err := pack.Parse(raw)
	if err != nil || !s.Has(key) {
		return nil, vault.Errorf(vault.Unavailable, "patching %s: it has yet to be repaired", key)
	}
	patched, err := held.Patched(patch)
	if err != nil {
		return nil, err
	}
	return &PutReply{}, s.Put(ctx, patched, request.Begun, true)
}
