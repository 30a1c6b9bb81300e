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
	turn, err := s.awaitDisk(ctx, isCritical(ctx))
	if err != nil {
		return err
	}
	defer turn.leave()
	return fetchMerged(wants, func(stored []*Want) error {
		var own []question
		for _, w := range stored {
			if index := slices.Index(w.Nodes, uint32(self)); index >= 0 {
				own = append(own, question{w, index})
			}
		}
		s.readOwn(ctx, turn, into, own)
		return nil
	})
}

func (s *Store) readOwn(ctx context.Context, turn readTurn, into *pack.Buffer, own []question) {
	reader, size := s.NewReader(), 0
	defer reader.Close()
	reader.into = into
	for len(own) > 0 && size < ownBytes && ctx.Err() == nil {
		turn.read(ctx, len(own), func(count int) {
			size += reader.answer(own[:count], ownBytes-size)
			own = own[count:]
		})
	}
}

// answer reads shards side by side until they have so many bytes, and returns their size.
func (r *Reader) answer(questions []question, bytes int) (size int) {
	r.makeRoom(len(questions))
	for _, q := range questions {
		r.expect(q.key(), q.want.Slots.Len(), false)
	}
	for _, q := range questions {
		raw, _ := r.Read(q.key(), q.want.Slots, false) // it has checked all that it returns
		shard, err := pack.ParseTable(raw)
		if err == nil && shard.Geometry == q.want.Geometry {
			q.want.Shards[q.index] = shard
		}
		if size += len(raw); size >= bytes {
			break
		}
	}
	return size
}
