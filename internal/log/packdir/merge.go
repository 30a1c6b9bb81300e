package packdir

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A merged pack stores the chunks of smaller ones, its members. Refs go on naming the members, whose
// records keep their slots' states and say where in the merged pack each slot is. No ref names a merged
// pack, and each site merges by itself.

// Locate returns the record of the pack that has p's shards: its own, or the one that it was merged into.
func Locate(r rsm.Reader, p *Pack) *Pack {
	if p.GetPlace() == nil {
		return p
	}
	return get(r, p.Place.Pack)
}

// Unchanged reports whether two states have the same record of a pack, and of the one that holds its shards.
func Unchanged(before, after rsm.Reader, id vault.PackID) bool {
	same := func(id []byte) bool {
		return bytes.Equal(before.Get(key(packTable, id)), after.Get(key(packTable, id)))
	}
	place := Get(before, id).GetPlace()
	return same(id[:]) && (place == nil || same(place.Pack))
}

// PackID returns the merged pack's ID.
func (at *Place) PackID() vault.PackID { return vault.PackID(at.Pack) }

// Inward returns where in the merged pack some of a member's slots are.
func (at *Place) Inward(slots refset.Slots) (inner refset.Slots) {
	for own, there := range at.pairs() {
		if slots.Has(own) {
			inner = inner.With(there)
		}
	}
	return inner
}

// Outward returns which of a member's slots some of the merged pack's are.
func (at *Place) Outward(inner refset.Slots) (slots refset.Slots) {
	for own, there := range at.pairs() {
		if inner.Has(there) {
			slots = slots.With(own)
		}
	}
	return slots
}

func (at *Place) pairs() iter.Seq2[uint16, uint16] {
	return func(yield func(uint16, uint16) bool) {
		there := uint16(at.First)
		for own := range storedSlots(at.Slots).All() {
			if !yield(own, there) {
				return
			}
			there++
		}
	}
}

func (at *Place) key() []byte {
	return binary.BigEndian.AppendUint16(key(memberTable, at.Pack), uint16(at.First))
}

// Members returns the packs whose refs name a stored pack's chunks, in the order of those: itself, unless it is a merged one.
func Members(r rsm.Reader, p *Pack) (members []*Pack) {
	if !p.Merged {
		return []*Pack{p}
	}
	for _, id := range rsm.ScanPrefix(r, key(memberTable, p.Id)) {
		members = append(members, get(r, id))
	}
	return members
}

// RefsOf returns the refs that name some slots of a stored pack, in the order of those. A slot whose member has gone gets a zero one.
func RefsOf(r rsm.Reader, id vault.PackID, slots refset.Slots) []vault.Ref {
	p, refs := Get(r, id), make([]vault.Ref, 0, slots.Len())
	named := map[uint16]vault.Ref{}
	if p.GetMerged() {
		for _, member := range Members(r, p) {
			for own, there := range member.Place.pairs() {
				named[there] = vault.Ref{Pack: member.PackID(), Slot: own}
			}
		}
	}
	for slot := range slots.All() {
		if p.GetMerged() {
			refs = append(refs, named[slot])
		} else {
			refs = append(refs, vault.Ref{Pack: id, Slot: slot})
		}
	}
	return refs
}

func (d *directory) merge(c *Merge) (err error) {
	if err := checkRecord(c.Pack); err != nil {
		return err
	}
	brought, count := make([]refset.Slots, len(c.Members)), 0
	for i, m := range c.Members {
		if brought[i], err = parseSlots(m.Slots); err != nil {
			return err
		}
		count += brought[i].Len()
	}
	if count != int(c.Pack.Slots) {
		return vault.Errorf(vault.Invalid, "merge into pack %x: its members do not fill it", c.Pack.Id)
	}
	if get(d.store, c.Pack.Id) != nil {
		return nil
	}
	if err := d.checkShards(c.Pack.Stripe.Begun, c.Pack.Stripe.Nodes...); err != nil {
		return err
	}
	merged := &Pack{Id: c.Pack.Id, Slots: c.Pack.Slots, Stripe: c.Pack.Stripe, Registered: d.result.Cycle, Merged: true}
	merged.Stripe.Begun = d.at.Index
	dead, first := merged.AllSlots(), 0
	for i, m := range c.Members {
		place := &Place{Pack: merged.Id, First: uint32(first), Slots: m.Slots}
		first += brought[i].Len()
		p := get(d.store, m.Pack)
		if p == nil || p.Merged || !p.LostSlots().Empty() || !p.untrimmedSlots().AndNot(brought[i]).Empty() || p.GetPlace().is(merged) {
			continue
		}
		d.vacate(p, p.untrimmedSlots(), p.Bytes, false)
		d.leave(p)
		d.update(p, func() { p.Stripe, p.Place, p.Waiting = nil, place, 0 })
		d.store.Set(place.key(), p.Id)
		dead, merged.Bytes = dead.AndNot(place.Inward(p.untrimmedSlots())), merged.Bytes+p.Bytes
	}
	if dead.Len() == int(merged.Slots) {
		d.raiseFence(d.at.Index) // so that a repeat cannot name shards that have gone as orphans
		return nil
	}
	merged.Reclaimed, merged.Trimmed = EncodeSlots(dead), EncodeSlots(dead)
	d.insert(merged)
	d.at.Emit([]byte{SlotsTrimmed})
	return nil
}

// insertAsMember adds a new pack as the one member of a merged pack, which takes its stripe and has the same slots.
func (d *directory) insertAsMember(p *Pack, mergedID []byte, narrowedFrom uint32) {
	d.insert(&Pack{
		Id: mergedID, Merged: true, NarrowedFrom: narrowedFrom, Stripe: p.Stripe, Registered: p.Registered,
		Slots: p.Slots, Bytes: p.Bytes, Reclaimed: p.Reclaimed, Trimmed: p.Trimmed, Missing: p.Missing, Ragged: p.Ragged,
	})
	p.Stripe, p.Place = nil, &Place{Pack: mergedID, Slots: EncodeSlots(p.AllSlots())}
	d.store.Set(key(packTable, p.Id), encode(p))
	d.store.Set(p.Place.key(), p.Id)
	d.account(p, share{}, p.share())
}

func (at *Place) is(merged *Pack) bool { return at != nil && slices.Equal(at.Pack, merged.Id) }

func (p *Pack) untrimmedSlots() refset.Slots { return p.AllSlots().AndNot(p.TrimmedSlots()) }

// vacate trims from a member's merged pack some of its slots, which hold so many bytes.
func (d *directory) vacate(member *Pack, slots refset.Slots, bytes uint64, mayWait bool) {
	if member.Place == nil {
		return
	}
	merged := Locate(d.store, member)
	trimmed := merged.TrimmedSlots().Or(member.Place.Inward(slots))
	if trimmed.Len() == int(merged.Slots) {
		d.remove(merged)
		return
	}
	d.update(merged, func() {
		merged.Reclaimed, merged.Trimmed, merged.Bytes = EncodeSlots(trimmed), EncodeSlots(trimmed), merged.Bytes-min(bytes, merged.Bytes)
		merged.countWaiting(slots.Len(), mayWait)
	})
}

// leave gives up a pack's shards, or its place among a merged pack's members.
func (d *directory) leave(p *Pack) {
	if p.Place != nil {
		d.store.Delete(p.Place.key())
		return
	}
	// A repeated Register must not bring back a pack whose shards are gone.
	d.raiseFence(p.Stripe.Begun)
}
