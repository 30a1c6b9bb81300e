package packdir

import (
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// A slot is missing if it is kept, and neither site could give it when it was last sought. No upload may use it.
// It is lost if a backup reaches it, unneeded if none does, and in doubt until the catalogs have said which.
// These are facts about a stored pack, which its members repeat.

// MissingSlots returns the kept slots that the shards may lack.
func (p *Pack) MissingSlots() refset.Slots { return p.keptOf(p.Missing, p.Lost) }

// NeededSlots returns the slots that every shard must have.
func (p *Pack) NeededSlots() refset.Slots { return p.KeptSlots().AndNot(p.MissingSlots()) }

// ReachedSlots returns the missing slots that a backup is known to reach.
func (p *Pack) ReachedSlots() refset.Slots { return p.keptOf(p.Reached, p.Lost) }

// UnneededSlots returns the missing slots that no backup reaches.
func (p *Pack) UnneededSlots() refset.Slots { return p.keptOf(p.Unneeded, false) }

func (p *Pack) keptOf(raw []byte, all bool) refset.Slots {
	switch {
	case all:
		return p.KeptSlots()
	case len(raw) == 0:
		return nil
	}
	return storedSlots(raw).AndNot(p.ReclaimedSlots())
}

// AnyMissing reports whether some pack of the directory may have missing slots.
func (t *Totals) AnyMissing() bool { return t.LostPacks+t.MissingPacks > 0 }

func (d *directory) markMissing(c *MarkMissing) error {
	var sets [4]refset.Slots
	for i, raw := range [][]byte{c.Missing, c.Found, c.Reached, c.Unneeded} {
		var err error
		if sets[i], err = parseSlots(raw); err != nil {
			return err
		}
	}
	p := get(d.store, c.Pack)
	if p.GetStripe() == nil {
		return nil // it has gone, or was merged from chunks that could be read
	}
	before := p.MissingSlots()
	missing := p.MissingSlots().Or(sets[0]).AndNot(sets[1]).And(p.KeptSlots())
	reached := p.ReachedSlots().AndNot(sets[3]).Or(sets[2]).And(missing)
	unneeded := p.UnneededSlots().Or(sets[3]).AndNot(reached).And(missing)
	set := func(q *Pack, own func(refset.Slots) refset.Slots) {
		d.update(q, func() {
			q.Lost, q.Missing, q.Reached, q.Unneeded = false, EncodeSlots(own(missing)), EncodeSlots(own(reached)), EncodeSlots(own(unneeded))
		})
	}
	if p.Merged {
		for _, member := range Members(d.store, p) {
			set(member, member.Place.Outward)
		}
	}
	p.Ragged = true
	set(p, slices.Clone)
	if !slices.Equal(EncodeSlots(before), p.Missing) {
		d.at.Emit([]byte{MissingChanged})
	}
	return nil
}

// revives reports whether a copy that may take a record's place would bring back any of its slots.
func (c *Register) revives(known *Pack, absent refset.Slots) bool {
	return c.Revive && !known.Merged && c.Pack.Stripe.Begun >= known.GetStripe().GetBegun() && !known.ReclaimedSlots().AndNot(absent).Empty()
}

// giveWay removes a record for a copy that revives it.
func (d *directory) giveWay(known *Pack, absent refset.Slots) error {
	if !slices.Equal(known.Reclaimed, known.Trimmed) || !known.KeptSlots().And(absent).Empty() {
		return vault.Errorf(vault.Unavailable, "pack %s is being cleaned up, and cannot be copied again yet", known.PackID())
	}
	d.vacate(known, known.untrimmedSlots(), known.Bytes, false)
	d.remove(known)
	return nil
}

func (d *directory) recount(c *Trimmed) {
	p := get(d.store, c.Pack)
	if p == nil || p.Merged || !slices.Equal(p.Trimmed, c.Slots) {
		return
	}
	if p.Place != nil {
		merged := Locate(d.store, p)
		d.update(merged, func() { merged.Bytes += c.Bytes - min(p.Bytes, merged.Bytes) })
	}
	d.update(p, func() { p.Bytes = c.Bytes })
}
