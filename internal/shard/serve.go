package shard

import (
	"context"

	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/vault"
	"github.com/lockvault/lockvault/internal/wire"
)

// replyBytes is where a reply takes no further shard.
const replyBytes = 4 << 20

var (
	putMethod = wire.NewMethod[PutRequest, PutReply]("shard.put", vault.RoleNode)
	getMethod = wire.NewMethod[GetRequest, GetReply]("shard.get", vault.RoleNode)
)

// Lend implements wire.Lender.
func (r *PutRequest) Lend() (rest wire.Message, field int32, bytes []byte) {
	const shardField = 1
	return &PutRequest{Begun: r.Begun}, shardField, r.Shard
}

// Serve lets the cell's other nodes write and read the store.
func (s *Store) Serve(on wire.Registrar) {
	putMethod.Borrow(on, func(ctx context.Context, _ *vault.Identity, request *PutRequest) (*PutReply, error) {
		err := s.Put(ctx, request.Shard, request.Begun, false)
		return &PutReply{FreeBytes: s.Space().Free}, err
	})
	getMethod.Handle(on, s.serveGet)
	patchMethod.Handle(on, s.servePatch)
}

func (s *Store) serveGet(_ context.Context, _ *vault.Identity, request *GetRequest) (*GetReply, error) {
	reader := s.NewReader()
	defer reader.Close()
	reply, size := &GetReply{Shards: make([][]byte, 0, len(request.Gets))}, 0
	var want refset.Slots
	for _, get := range request.Gets {
		id, err := vault.ID16[vault.PackID](get.Pack)
		if err != nil {
			return nil, err
		}
		if want, _, err = want[:0].Read(get.Slots); err != nil {
			return nil, err
		}
		raw, err := reader.Read(Key{id, uint8(get.Index)}, want, get.IdsOnly)
		if err != nil {
			return nil, err
		}
		reply.Shards = append(reply.Shards, raw)
		if size += len(raw); size >= replyBytes {
			break
		}
	}
	return reply, nil
}
