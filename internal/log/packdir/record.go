package packdir

import (
	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// NewPack begins the record of a pack that no backup has reached yet.
func NewPack(id vault.PackID, slots int) *Pack {
	p := &Pack{Id: id[:], Slots: uint32(slots)}
	p.MayWait = EncodeSlots(p.AllSlots())
	return p
}

// NewStripe describes shards that were written to the nodes.
func NewStripe(geometry pack.Geometry, nodes []uint32, begun uint64) *Stripe {
	return &Stripe{Nodes: nodes, DataShards: uint32(geometry.Data()), ParityShards: uint32(geometry.Parity()), Begun: begun}
}

// Geometry returns how the shards are coded. It is zero for a nil Stripe.
func (s *Stripe) Geometry() pack.Geometry {
	return pack.GeometryOf(s.GetDataShards(), s.GetParityShards())
}

// IntendedGeometry is the geometry that a stored pack's chunks were first sent with. The twin has the same, so the
// two sites can pool their pieces once both stripes have it.
func (p *Pack) IntendedGeometry() pack.Geometry {
	if p.GetNarrowedFrom() != 0 {
		return pack.GeometryOf(p.NarrowedFrom, vault.CellFailures)
	}
	return p.GetStripe().Geometry()
}

// PackID returns the pack's ID.
func (p *Pack) PackID() vault.PackID { return vault.PackID(p.Id) }

// AllSlots returns every slot that the pack was registered with.
func (p *Pack) AllSlots() refset.Slots { return refset.Slots(nil).WithRange(0, int(p.Slots)) }

// CondemnedSlots returns the slots that the next cycle reclaims unless they are marked or rescued.
func (p *Pack) CondemnedSlots() refset.Slots { return storedSlots(p.Condemned) }

// ReclaimedSlots returns the slots that nothing may use again.
func (p *Pack) ReclaimedSlots() refset.Slots { return storedSlots(p.Reclaimed) }

// TrimmedSlots returns the reclaimed slots whose index entries are gone.
func (p *Pack) TrimmedSlots() refset.Slots { return storedSlots(p.Trimmed) }

// KeptSlots returns the slots that are not reclaimed.
func (p *Pack) KeptSlots() refset.Slots { return p.AllSlots().AndNot(p.ReclaimedSlots()) }

// SpoiltSlots returns the kept slots that are known to hold wrong bytes.
func (p *Pack) SpoiltSlots() refset.Slots {
	if len(p.Spoilt) == 0 {
		return nil
	}
	return storedSlots(p.Spoilt).AndNot(p.ReclaimedSlots())
}

// EncodeSlots returns slots as a record or a command holds them.
func EncodeSlots(slots refset.Slots) []byte {
	if slots.Empty() {
		return nil
	}
	return slots.Append(nil)
}

func parseSlots(raw []byte) (slots refset.Slots, err error) {
	if len(raw) > 0 {
		slots, _, err = slots.Read(raw)
	}
	return slots, err
}

func storedSlots(raw []byte) refset.Slots {
	slots, err := parseSlots(raw)
	mustRead(err)
	return slots
}

// share is one record's part of the totals.
type share struct {
	packs, lost, chunks, bytes, condemned uint64
	missing, doubtful                     uint64
	wide, narrowed                        uint64
	dead                                  bool // it belongs in the dead table
	copyable                              bool // a twin that lacks it should copy it
}

func (p *Pack) share() share {
	reclaimed, trimmed := p.ReclaimedSlots().Len(), p.TrimmedSlots().Len()
	s := share{packs: 1, chunks: uint64(int(p.Slots) - reclaimed), condemned: uint64(p.CondemnedSlots().Len())}
	s.dead, s.copyable = trimmed < reclaimed, !p.Merged && s.chunks > 0
	if s.chunks > 0 {
		s.bytes = p.Bytes * s.chunks / uint64(int(p.Slots)-trimmed)
		if p.Lost || !p.SpoiltSlots().Empty() {
			s.lost = 1
		}
	}
	if missing := p.keptOf(p.Missing, false); !missing.Empty() && p.Place == nil {
		if s.missing = 1; !p.ReachedSlots().Empty() {
			s.lost = 1
		}
		if !missing.AndNot(p.ReachedSlots()).AndNot(p.UnneededSlots()).Empty() {
			s.doubtful = 1
		}
	}
	if p.Stripe.Geometry() > pack.Narrow {
		s.wide = 1
	}
	if p.NarrowedFrom != 0 {
		s.narrowed = 1
	}
	if p.Merged {
		s.chunks, s.bytes = 0, 0
	} else if p.Place != nil {
		// Its merged pack counts for it.
		if s.packs = 0; p.Lost {
			s.lost = 0
		}
	}
	return s
}

// update changes a record, and keeps the totals and the dead table in step.
func (d *directory) update(p *Pack, change func()) {
	before := p.share()
	change()
	d.store.Set(key(packTable, p.Id), encode(p))
	d.account(p, before, p.share())
}

func (d *directory) insert(p *Pack) {
	d.store.Set(key(packTable, p.Id), encode(p))
	d.account(p, share{}, p.share())
	d.emitPlaced(p)
}

func (d *directory) remove(p *Pack) {
	d.store.Delete(key(packTable, p.Id))
	d.account(p, p.share(), share{})
	d.leave(p)
}

func (d *directory) account(p *Pack, before, after share) {
	d.changed = true
	d.retally(p.Id, before.copyable, after.copyable)
	d.totals.Packs += after.packs - before.packs
	d.totals.WidePacks += after.wide - before.wide
	d.totals.NarrowedPacks += after.narrowed - before.narrowed
	d.totals.LostPacks += after.lost - before.lost
	d.totals.MissingPacks += after.missing - before.missing
	d.totals.DoubtfulPacks += after.doubtful - before.doubtful
	d.totals.Chunks += after.chunks - before.chunks
	d.totals.ChunkBytes += after.bytes - before.bytes
	d.totals.CondemnedChunks += after.condemned - before.condemned
	if before.lost+after.lost+before.missing+after.missing > 0 || p.Lost || len(p.Missing) > 0 {
		d.at.Emit([]byte{LossChanged})
	}
	switch {
	case after.dead && !before.dead:
		d.store.Set(key(deadTable, p.Id), present)
	case before.dead && !after.dead:
		d.store.Delete(key(deadTable, p.Id))
	}
}
