package packdir

import (
	"bytes"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/log/kv"
)

// A backup's packs may be in any cell of its site, so each cell keeps a list of all the site's
// lost slots. The cell that has the pack decides, and sends the others its part of the list.

// maxLossBytes is about the most that one Losses holds.
const maxLossBytes = 128 << 10

// LostSlots returns the kept slots that no upload may use.
func (p *Pack) LostSlots() refset.Slots {
	if p.Lost {
		return p.KeptSlots()
	}
	return p.SpoiltSlots()
}

// OwnLosses returns the commands that put this cell's lost slots on a cell's list, and take its others off.
func OwnLosses(r kv.Reader, cell vault.CellID) []*Losses {
	lost := refset.Set{}
	if Sum(r).LostPacks > 0 {
		for p := range All(r) {
			if slots := p.LostSlots(); !slots.Empty() {
				lost[p.PackID()] = slots
			}
		}
	}
	first, end := vault.NewPackID(cell, 0, 0), vault.NewPackID(cell+1, 0, 0)
	all := []*Losses{{From: first[:], To: end[:]}}
	for i, part := range lost.EncodeParts(maxLossBytes) {
		if i > 0 {
			start := part[1:][:idSize]
			all[i-1].To, all = start, append(all, &Losses{From: start, To: end[:]})
		}
		all[i].Refs = part
	}
	return all
}

// Listed reports whether the command would change nothing.
func (c *Losses) Listed(r kv.Reader) bool {
	refs, err := refset.Decode(c.Refs)
	return err == nil && bytes.Equal(refs.Encode(), c.listed(r).Encode())
}

func (c *Losses) listed(r kv.Reader) refset.Set {
	listed := refset.Set{}
	for k, slots := range r.Scan(key(lossTable, c.From), key(lossTable, c.To)) {
		listed[vault.PackID(k[len(k)-idSize:])] = storedSlots(slots)
	}
	return listed
}

func (d *directory) listLosses(c *Losses) error {
	refs, err := refset.Decode(c.Refs)
	if err != nil {
		return err
	}
	count := ListedLosses(d.store)
	for _, id := range c.listed(d.store).Packs() {
		d.store.Delete(key(lossTable, id[:]))
		count--
	}
	for _, id := range refs.Packs() {
		if bytes.Compare(id[:], c.From) >= 0 && bytes.Compare(id[:], c.To) < 0 {
			d.store.Set(key(lossTable, id[:]), EncodeSlots(refs[id]))
			count++
		}
	}
	d.setNumber(lossCountKey, count)
	return nil
}

var lossCountKey = key(lossCountTable, nil)

// ListedLosses returns how many packs of the site, in any cell, are known to have lost slots.
func ListedLosses(r kv.Reader) uint64 { return number(r, lossCountKey) }

// ReachesLoss reports whether any of the encoded refsets has a slot on the list.
func ReachesLoss(r kv.Reader, encoded ...[]byte) (found bool) {
	if ListedLosses(r) == 0 {
		return false
	}
	for _, refs := range encoded {
		// What is wrong with a refset itself is for its other readers to report.
		_ = refset.Walk(refs, func(id vault.PackID, slots refset.Slots) {
			found = found || !storedSlots(r.Get(key(lossTable, id[:]))).And(slots).Empty()
		})
	}
	return found
}
