package shard

import (
	"context"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/site"
	"github.com/lockvault/lockvault/internal/protocol/wire"
)

// maxKnownTables is how many rebuilt shards' slots a node remembers. A miss costs a read of the table.
const maxKnownTables = 1 << 17

var holdsMethod = wire.NewMethod[HoldsRequest, HoldsReply]("shard.holds", vault.RoleNode, wire.Ordinary)

// Needed is some slots of a pack that has shards of its own.
type Needed struct {
	Pack     vault.PackID
	Nodes    []uint32
	Geometry pack.Geometry
	// These are as in Holding.
	PackSlots, Untrimmed uint32
	Registered           uint64
	// Slots is narrowed to those of which too few nodes say that they have a piece.
	Slots refset.Slots

	// pieces[n] holds the slots of which more than n pieces are there.
	pieces [pack.Widest]refset.Slots
}

// count takes one shard's answer.
func (n *Needed) count(lacking refset.Slots) {
	held := slices.Clone(n.Slots).AndNot(lacking)
	last := n.Geometry.Data() - 1
	for i := last; i > 0; i-- {
		n.pieces[i] = n.pieces[i].Or(slices.Clone(n.pieces[i-1]).And(held))
	}
	n.pieces[0] = n.pieces[0].Or(held)
	n.Slots = n.Slots.AndNot(n.pieces[last])
}

// Poll asks the nodes what they hold, and takes out of each Slots those that can be read now. A node that does
// not answer holds nothing. It returns once no slot is left, so two nodes that are down or slow delay nobody.
// It gives the tips of the logs of the nodes that had answered by then.
func (c *Cell) Poll(ctx context.Context, needs []*Needed) map[vault.NodeID]rsm.Tip {
	type asked struct {
		node    vault.NodeID
		needs   []*Needed
		request HoldsRequest
		reply   *HoldsReply
	}
	var all []*asked
	open, latest := 0, map[uint32]*asked{}
	for _, n := range needs {
		if n.Slots.Empty() || n.Geometry == 0 {
			continue
		}
		open++
		slots := n.Slots.Append(nil)
		for index, node := range n.Nodes {
			a := latest[node]
			if a == nil || len(a.needs) == maxGets {
				a = &asked{node: vault.NodeID(node)}
				latest[node], all = a, append(all, a)
			}
			a.needs = append(a.needs, n)
			a.request.Shards = append(a.request.Shards, &Holding{
				Pack: n.Pack[:], Index: uint32(index), Slots: slots, PackSlots: n.PackSlots, Untrimmed: n.Untrimmed, Registered: n.Registered,
			})
		}
	}
	answers := make(chan *asked, len(all))
	for _, a := range all {
		go func() {
			// Cancelling a call that is no longer needed would cost more than its answer.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), site.CallTimeout)
			defer cancel()
			a.reply, _ = holdsMethod.Call(ctx, c.peers.Node(a.node), &a.request)
			answers <- a
		}()
	}
	tips := make(map[vault.NodeID]rsm.Tip, len(all))
	for left := len(all); left > 0 && open > 0; left-- {
		select {
		case <-ctx.Done():
			return tips
		case a := <-answers:
			open -= tally(a.needs, a.reply.GetLacking())
			if r := a.reply; r != nil {
				tips[a.node] = rsm.Tip{Lineage: r.Lineage, Life: r.Life, Index: r.LastIndex, Voter: r.Voter}
			}
		}
	}
	return tips
}

// tally takes a node's answer, and returns how many needs it has met.
func tally(needs []*Needed, answer [][]byte) (met int) {
	if len(answer) != len(needs) {
		return 0
	}
	for i, n := range needs {
		if lacking, _, err := refset.Slots(nil).Read(answer[i]); err == nil && !n.Slots.Empty() {
			if n.count(lacking); n.Slots.Empty() {
				met++
			}
		}
	}
	return met
}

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
	reply.Lacking = make([][]byte, len(request.Shards))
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
		reply.Lacking[i] = want.AndNot(h.held(reader, sizes, Key{id, uint8(q.Index)}, q, want)).Append(nil)
	}
	return reply, nil
}

// held returns slots that the shard has, the wanted among them, and none if the disk does not say. One that came with
// its pack has lost only trimmed slots since, so a count will do. A repair may have left out others, which only the table shows.
func (h holder) held(reader *Reader, sizes map[uint64]int64, key Key, q *Holding, want refset.Slots) refset.Slots {
	p, ok, _ := h.store.find(key)
	if !ok {
		return nil
	}
	if p.damaged || !h.store.failureOf(p.segment).last.IsZero() || !inFile(reader, sizes, p) {
		return readSlots(reader, key, want, false)
	}
	if live := uint32(p.live); live == q.PackSlots || live >= q.Untrimmed && p.begun < q.Registered {
		return everySlot
	}
	slots, known := h.tables.Get(p)
	if !known {
		slots = readSlots(reader, key, everySlot, true)
		if now, _, _ := h.store.find(key); now == p && slots != nil {
			h.tables.Add(p, slots)
		}
	}
	return slots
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
