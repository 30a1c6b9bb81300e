package keys

import (
	"context"
	"encoding/binary"
	"math"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/catalog"
)

// DrawForTwin returns the twin's wraps, and for each of six of its nodes an ID and the slots.
func (s *Service) DrawForTwin(group vault.BackupID, ids []vault.BackupID, keys []vault.BackupKey) ([]*catalog.Wrap, [][]byte) {
	var holders []uint32
	nodes, self := s.Peers.Map().Nodes, s.Peers.Self()
	for _, i := range rand.Perm(len(nodes)) {
		if n := nodes[i]; n.Cell == self.Cell && n.SiteID() != self.SiteID() && len(holders) < vault.TotalShards {
			holders = append(holders, n.Id)
		}
	}
	items, wraps := make([][]byte, vault.TotalShards), make([]*catalog.Wrap, len(keys))
	for i := range items {
		items[i] = binary.BigEndian.AppendUint32(make([]byte, 0, 4+len(keys)*SlotSize), holders[i])
	}
	secret := uint64(catalog.SecretPrefix(group))<<32 | newSecretName()&math.MaxUint32
	for i := range keys {
		shards := newShards()
		wraps[i] = &catalog.Wrap{Secret: secret, Nodes: holders, Wrapped: wrapper(&s.Master, ids[i], &shards).Seal(nil, nil, keys[i][:], nil)}
		for position, shard := range shards {
			slot := Slot{Backup: ids[i], Secret: secret, Position: uint8(position), Shard: [ShardSize]byte(shard)}
			items[position] = slot.append(items[position])
		}
	}
	return wraps, items
}

// StoreDrawn stores what DrawForTwin returned.
func (s *Service) StoreDrawn(ctx context.Context, items [][]byte) error {
	var all errgroup.Group
	for _, item := range items {
		all.Go(func() error {
			_, err := storeCall.Call(ctx, s.Peers.Node(vault.NodeID(binary.BigEndian.Uint32(item))), &Blob{Items: item[4:]})
			return err
		})
	}
	return all.Wait()
}
