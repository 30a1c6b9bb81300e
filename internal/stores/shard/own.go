package shard

import (
	"context"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
)

// ownBytes is where FetchOwn takes no further shard.
const ownBytes = 7 << 20

// FetchOwn is Cell.Fetch for just the shards of this store, which is that of the node self. They lie in the buffer.
// It leaves out what it cannot read, and fails only if ctx ends.
func (s *Store) FetchOwn(ctx context.Context, self vault.NodeID, into *pack.Buffer, wants []*Want) error {
	endTurn, err := s.awaitDisk(ctx, isCritical(ctx))
	if err != nil {
		return err
	}
	defer endTurn()
	return fetchMerged(wants, func(stored []*Want) error {
		var own []question
		for _, w := range stored {
			if index := slices.Index(w.Nodes, uint32(self)); index >= 0 {
				own = append(own, question{w, index})
			}
		}
		s.readOwn(into, own)
		return nil
	})
}

func (s *Store) readOwn(into *pack.Buffer, own []question) {
	reader, size := s.NewReader(), 0
	defer reader.Close()
	reader.into = into
	for some := range slices.Chunk(own, maxOpenFiles) {
		reader.Close()
		for _, q := range some {
			reader.expect(q.key(), q.want.Slots.Len(), false)
		}
		for _, q := range some {
			raw, _ := reader.Read(q.key(), q.want.Slots, false) // it has checked all that it returns
			shard, err := pack.ParseTable(raw)
			if err == nil && shard.Geometry == q.want.Geometry {
				q.want.Shards[q.index] = shard
			}
			size += len(raw)
			if size >= ownBytes {
				return
			}
		}
	}
}
