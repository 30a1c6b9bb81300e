package packdir

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

const idSize = len(vault.PackID{})

// FencedBefore returns the fence: a shard begun before it that the directory does not name
// is an orphan for good. It only grows, so a stale replica errs towards keeping shards.
func FencedBefore(r rsm.Reader) uint64 { return number(r, key(fenceTable, nil)) }

func (d *directory) raiseFence(before uint64) {
	if before = min(before, d.at.Index); before > FencedBefore(d.store) {
		d.store.Set(key(fenceTable, nil), binary.BigEndian.AppendUint64(nil, before))
	}
}

// checkShards refuses shards that may have been removed as orphans, or whose nodes may have left. Their writer starts again.
func (d *directory) checkShards(begun uint64, nodes ...uint32) error {
	if begun < FencedBefore(d.store) {
		return vault.Errorf(vault.Busy, "pack directory: the shards were given up before they were logged")
	}
	return CheckHolders(d.store, nodes...)
}

func checkRecord(given *Pack) error {
	stripe := given.GetStripe()
	if stripe == nil || len(given.Id) != idSize || given.Slots == 0 || given.Slots > vault.MaxSlots ||
		stripe.DataShards == 0 || uint64(len(stripe.Nodes)) != uint64(stripe.DataShards)+uint64(stripe.ParityShards) {
		return vault.Errorf(vault.Invalid, "register pack %x: malformed record", given.GetId())
	}
	return nil
}

func (d *directory) register(c *Register) error {
	given := c.Pack
	if err := checkRecord(given); err != nil {
		return err
	}
	stripe := given.Stripe
	absent, err := parseSlots(given.Trimmed)
	if absent = absent.And(given.AllSlots()); err != nil || absent.Len() == int(given.Slots) {
		return vault.Errorf(vault.Invalid, "register pack %x: malformed slots", given.Id)
	}
	if _, err := parseSlots(given.MayWait); err != nil {
		return err
	}
	missing, err := parseSlots(given.Missing)
	if err != nil {
		return err
	}
	known := get(d.store, given.Id)
	if known != nil && !c.revives(known, absent) {
		// Cycles may have condemned its slots since, so a repeat vouches for no later one.
		d.result.Cycle = known.Registered
		return nil
	}
	if err := d.checkShards(stripe.Begun, stripe.Nodes...); err != nil {
		return err
	}
	if len(c.StoredAs) > 0 && (len(c.StoredAs) != idSize || get(d.store, c.StoredAs) != nil) {
		return vault.Errorf(vault.Invalid, "register pack %x: the ID of its shards is malformed or taken", given.Id)
	}
	if known != nil {
		if err := d.giveWay(known, absent); err != nil {
			return err
		}
	}
	stripe.Begun = d.at.Index
	p := &Pack{Id: given.Id, Slots: given.Slots, Bytes: given.Bytes, Stripe: stripe, Registered: d.result.Cycle, MayWait: given.MayWait}
	p.Reclaimed, p.Trimmed = EncodeSlots(absent), EncodeSlots(absent)
	p.Missing, p.Ragged = EncodeSlots(missing.And(p.KeptSlots())), !missing.Empty() || known != nil
	if len(c.StoredAs) > 0 {
		d.insertAsMember(p, c.StoredAs, given.NarrowedFrom)
	} else {
		d.insert(p)
	}
	if p.Ragged {
		d.at.Emit([]byte{MissingChanged})
	}
	if d.totals.RegisteredPacks++; c.Copied {
		d.totals.CopiedPacks++
	}
	if c.Rush {
		d.at.Emit([]byte{Rush})
	}
	return nil
}

func (d *directory) emitPlaced(p *Pack) {
	event := append(append(make([]byte, 0, 1+idSize+4*len(p.Stripe.Nodes)), ShardsPlaced), p.Id...)
	for _, node := range p.Stripe.Nodes {
		event = binary.BigEndian.AppendUint32(event, node)
	}
	d.at.Emit(event)
}

// PlacedNodes reads a ShardsPlaced event: the node of each shard.
func PlacedNodes(event []byte) []uint32 {
	nodes := make([]uint32, 0, len(event[1+idSize:])/4)
	for raw := range slices.Chunk(event[1+idSize:], 4) {
		nodes = append(nodes, binary.BigEndian.Uint32(raw))
	}
	return nodes
}

// PlacedOn reads a ShardsPlaced event: which shard of which pack the node holds, if any.
func PlacedOn(event []byte, node vault.NodeID) (id vault.PackID, shard int, ok bool) {
	if shard = slices.Index(PlacedNodes(event), uint32(node)); shard >= 0 {
		return vault.PackID(event[1:]), shard, true
	}
	return id, 0, false
}

func (d *directory) relocate(c *Relocate) error {
	if err := d.checkShards(c.Begun, c.To); err != nil {
		return err
	}
	for _, move := range c.Moves {
		p := get(d.store, move.Pack)
		nodes := p.GetStripe().GetNodes()
		if uint64(move.Shard) < uint64(len(nodes)) && nodes[move.Shard] == move.From &&
			c.Begun >= p.Stripe.Begun && !slices.Contains(nodes, c.To) {
			d.update(p, func() { nodes[move.Shard] = c.To })
			d.emitPlaced(p)
		}
	}
	return nil
}

func (d *directory) trim(c *Trim) (err error) {
	trimmed := make([]refset.Slots, len(c.Packs))
	for i, t := range c.Packs {
		if trimmed[i], err = parseSlots(t.Slots); err != nil {
			return err
		}
	}
	for i, t := range c.Packs {
		p, slots := get(d.store, t.Pack), trimmed[i]
		if p == nil || !slices.Clone(slots).AndNot(p.ReclaimedSlots()).Empty() || !p.TrimmedSlots().AndNot(slots).Empty() {
			continue // wrong, or overtaken
		}
		fresh := slices.Clone(slots).AndNot(p.TrimmedSlots())
		mayWait := d.mayWait(p, fresh)
		if d.vacate(p, fresh, p.Bytes-min(t.Bytes, p.Bytes), mayWait); slots.Len() == int(p.Slots) {
			d.remove(p)
			continue
		}
		d.update(p, func() {
			p.countWaiting(fresh.Len(), mayWait)
			p.Trimmed, p.Bytes = EncodeSlots(slots), t.Bytes
			if slots.Len() == p.ReclaimedSlots().Len() {
				p.DeadSince = 0
			}
		})
	}
	d.at.Emit([]byte{SlotsTrimmed})
	return nil
}

// EndWaits makes every trimmed slot due that waits in r, in the packs from one ID and before another. Nil is no bound.
func EndWaits(ctx context.Context, log rsm.Log, r rsm.Reader, from, to []byte) error {
	var ids [][]byte
	for p := range records(r, from, to, func(p *Pack) bool { return p.Place == nil && p.Waiting > 0 }) {
		ids = append(ids, p.Id)
	}
	for some := range slices.Chunk(ids, maxSweepPacks) {
		if _, err := (&Command{EndWaits: some}).Propose(ctx, log); err != nil {
			return err
		}
	}
	return nil
}

func (d *directory) endWaits(ids [][]byte) {
	for _, id := range ids {
		if p := get(d.store, id); p != nil {
			d.update(p, func() { p.Waiting = 0 })
		}
	}
	d.at.Emit([]byte{SlotsTrimmed})
}

func (p *Pack) countWaiting(trimmed int, mayWait bool) {
	if p.Waiting += uint32(trimmed); !mayWait {
		p.Waiting = 0
	}
}

func (d *directory) mayWait(p *Pack, slots refset.Slots) bool {
	return slices.Clone(slots).AndNot(storedSlots(p.MayWait)).Empty() && p.Registered >= number(d.store, key(waitTable, nil))
}

// markLost marks a merged pack and its members alike.
func (d *directory) markLost(c *MarkLost) {
	stored := Locate(d.store, get(d.store, c.Pack))
	if stored == nil {
		return
	}
	for _, p := range append(Members(d.store, stored), stored) {
		d.update(p, func() { p.Lost = !c.Found })
	}
}

func (d *directory) markSpoilt(c *MarkSpoilt) error {
	slots, err := parseSlots(c.Slots)
	p := get(d.store, c.Pack)
	if err != nil || p == nil || slots.Empty() {
		return err
	}
	spoilt := p.SpoiltSlots().Or(slots).And(p.KeptSlots())
	if c.Mended {
		spoilt = spoilt.AndNot(slots)
		d.at.Emit([]byte{SlotsMended})
	}
	d.update(p, func() { p.Spoilt = EncodeSlots(spoilt) })
	return nil
}
