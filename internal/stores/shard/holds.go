package shard

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// maxKnownTables is how many rebuilt shards' slots a node remembers. A miss costs a read of the table.
const maxKnownTables = 1 << 17

var holdsMethod = wire.NewMethod[HoldsRequest, HoldsReply]("shard.holds", vault.RoleNode, wire.Ordinary)

// holder answers Poll for one node.
type holder struct {
	store  *Store
	tip    func() rsm.Tip
	tables *lru.Cache[place, refset.Slots]
}

// ServePolls lets the cell's other nodes ask what the store holds, and where this node's log ends.
func (s *Store) ServePolls(on wire.Registrar, tip func() rsm.Tip) {
	tables, _ := lru.New[place, refset.Slots](maxKnownTables) // it refuses only a size below one
	holdsMethod.Handle(on, holder{s, tip, tables}.serve)
}

func (h holder) serve(ctx context.Context, _ *vault.Identity, request *HoldsRequest) (*HoldsReply, error) {
	reader, sizes := h.store.NewReader(), map[uint64]int64{}
	defer reader.Close()
	tip := h.tip()
	reply := &HoldsReply{Lineage: tip.Lineage, Life: tip.Life, LastIndex: tip.Index, Voter: tip.Voter}
	reply.Lacking, reply.Stamps = make([][]byte, len(request.Shards)), make([]stamp, len(request.Shards))
	for _, given := range request.Stamps {
		reply.Standing = append(reply.Standing, h.store.stands(given))
	}
	for i, q := range request.Shards {
		if ctx.Err() != nil {
			return nil, vault.Errorf(vault.Unavailable, "looking for shards: %v", context.Cause(ctx))
		}
		id, err := vault.ID16[vault.PackID](q.Pack)
		if err != nil {
			return nil, err
		}
		want, _, err := refset.Slots(nil).Read(q.Slots)
		if err != nil {
			return nil, err
		}
		held, given := h.held(reader, sizes, Key{id, uint8(q.Index)}, q, want)
		reply.Lacking[i], reply.Stamps[i] = want.AndNot(held).Append(nil), given
	}
	return reply, nil
}

// held returns slots that the shard has, the wanted among them, and none if the disk does not say. One that came with
// its pack has lost only trimmed slots since, so a count will do. A repair may have left out others, which only the table shows.
// A shard that has every slot gets a stamp.
func (h holder) held(reader *Reader, sizes map[uint64]int64, key Key, q *Holding, want refset.Slots) (refset.Slots, stamp) {
	p, ok, _ := h.store.find(key)
	if !ok {
		return nil, 0
	}
	if p.damaged || !h.store.failureOf(p.segment).last.IsZero() || !inFile(reader, sizes, p) {
		return readSlots(reader, key, want, false), 0
	}
	if live := uint32(p.live); live == q.PackSlots || live >= q.Untrimmed && p.begun < q.Registered {
		return everySlot, h.store.stampOf(key, p)
	}
	slots, known := h.tables.Get(p)
	if !known {
		slots = readSlots(reader, key, everySlot, true)
		if now, _, _ := h.store.find(key); now == p && slots != nil {
			h.tables.Add(p, slots)
		}
	}
	return slots, 0
}

// inFile reports whether the place lies in a file that opens, and has not been cut short.
func inFile(reader *Reader, sizes map[uint64]int64, p place) bool {
	end := int64(p.offset) + int64(p.length)
	if sizes[p.segment] < end {
		sizes[p.segment], _ = reader.size(p.segment)
	}
	return sizes[p.segment] >= end
}

func readSlots(reader *Reader, key Key, want refset.Slots, idsOnly bool) refset.Slots {
	raw, _ := reader.Read(key, want, idsOnly) // a shard that cannot be read holds nothing
	table, err := pack.ParseTable(raw)
	if err != nil {
		return nil
	}
	return table.Slots
}
