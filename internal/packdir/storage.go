package packdir

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/refset"
	"github.com/lockvault/lockvault/internal/vault"
)

func (d *directory) register(given *Pack) error {
	if given == nil || len(given.Id) != idSize || given.Slots == 0 || given.Slots > vault.MaxSlots {
		return vault.Errorf(vault.Invalid, "register pack %x: malformed record", given.GetId())
	}
	if err := given.Stripe.check(); err != nil {
		return err
	}
	if known := get(d.store, given.Id); known != nil {
		// Cycles may have condemned its slots since, so a repeat vouches for no later one.
		d.result.Cycle = known.Registered
		return nil
	}
	if inUse(d.store, given.Stripe.Id) {
		return vault.Errorf(vault.Failed, "register pack %x: its stripe holds other packs", given.Id)
	}
	if err := d.checkOpen(given.Stripe); err != nil {
		return err
	}
	p := &Pack{
		Id: given.Id, Slots: given.Slots, Bytes: given.Bytes, Stripe: given.Stripe, Offset: given.Offset, Length: given.Length,
		Registered: d.result.Cycle,
	}
	d.store.Set(key(packTable, p.Id), encode(p))
	d.enterStripe(p)
	d.account(p, share{}, p.share())
	d.totals.RegisteredPacks++
	return nil
}

func (d *directory) relocate(c *Relocate) error {
	if err := c.Stripe.check(); err != nil {
		return err
	}
	if err := d.checkOpen(c.Stripe); err != nil {
		return err
	}
	for _, move := range c.Moves {
		left, err := parseSlots(move.Compacted)
		if err != nil {
			return err
		}
		if p := get(d.store, move.Pack); p != nil && !left.AndNot(p.ReclaimedSlots()).Empty() {
			return vault.Errorf(vault.Invalid, "relocate pack %x: the new copy leaves out slots that are not reclaimed", p.Id)
		}
	}
	for _, move := range c.Moves {
		if p := get(d.store, move.Pack); p != nil && p.Version == move.Version {
			d.update(p, func() { d.move(p, c.Stripe, move) })
		}
	}
	d.closeIfEmpty(c.Stripe)
	return nil
}

func (d *directory) move(p *Pack, to *Stripe, move *Move) {
	if bytes.Equal(p.Stripe.Id, to.Id) {
		p.Stripe = to
	} else {
		d.leaveStripe(p)
		p.Stripe = to
		d.enterStripe(p)
	}
	p.Offset, p.Length, p.Bytes, p.Compacted, p.Lost = move.Offset, move.Length, move.Bytes, move.Compacted, false
	p.Version++
	if p.CompactedSlots().Len() == p.ReclaimedSlots().Len() {
		p.DeadSince = 0
	}
}

func (d *directory) trim(c *Trim) (err error) {
	trimmed := make([]refset.Slots, len(c.Packs))
	for i, t := range c.Packs {
		if trimmed[i], err = parseSlots(t.Slots); err != nil {
			return err
		}
	}
	for i, t := range c.Packs {
		p := get(d.store, t.Pack)
		if p == nil {
			continue
		}
		slots := trimmed[i].And(p.ReclaimedSlots()).Or(p.TrimmedSlots())
		if t.Remove && slots.Len() == int(p.Slots) {
			d.store.Delete(key(packTable, p.Id))
			d.leaveStripe(p)
			d.account(p, p.share(), share{})
			continue
		}
		d.update(p, func() { p.Trimmed = EncodeSlots(slots) })
	}
	return nil
}

func (d *directory) markLost(c *MarkLost) {
	if p := get(d.store, c.Pack); p != nil && p.Version == c.Version {
		d.update(p, func() { p.Lost = true })
	}
}
