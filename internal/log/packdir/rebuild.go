package packdir

import (
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/log/tally"
)

const cellIDSize = 2

// SiteWhole reports whether no cell of this site is known to lack packs that its twin holds.
func SiteWhole(r rsm.Reader) bool { return r.Get(lackKey) == nil }

var lackKey = key(lackTable, nil)

// Lacking returns the cells of this site that are known to lack packs which their twins hold.
func Lacking(r rsm.Reader) (cells []vault.CellID) {
	for raw := range slices.Chunk(r.Get(key(lackTable, nil)), cellIDSize) {
		cells = append(cells, vault.CellID(binary.BigEndian.Uint16(raw)))
	}
	return cells
}

func (d *directory) lack(c *Lack) {
	var raw []byte
	for _, cell := range Lacking(d.store) {
		if uint32(cell) != c.Cell {
			raw = binary.BigEndian.AppendUint16(raw, uint16(cell))
		}
	}
	if !c.Ended {
		raw = binary.BigEndian.AppendUint16(raw, uint16(c.Cell))
	}
	if raw == nil {
		d.store.Delete(key(lackTable, nil))
	} else {
		d.store.Set(key(lackTable, nil), raw)
	}
	d.at.Emit([]byte{LackChanged})
}

// resume does what a sweep that finds everything marked would, which is always safe.
func (d *directory) resume(c *Resume) {
	if d.totals.CondemnedChunks > 0 {
		var condemned []*Pack
		for p := range All(d.store) {
			if len(p.Condemned) > 0 {
				condemned = append(condemned, p)
			}
		}
		for _, p := range condemned {
			d.update(p, func() { p.Condemned = nil })
		}
	}
	if c.Behind {
		d.setNumber(key(waitTable, nil), max(c.Cycle, d.result.Cycle)+1)
	}
	if c.Cycle > d.result.Cycle {
		d.result.Cycle = c.Cycle
		d.store.Set(key(cycleTable, nil), binary.BigEndian.AppendUint64(nil, c.Cycle))
		d.at.Emit([]byte{CycleApplied})
	}
}

// IDs returns up to limit of the packs that have slots left, from the start of a span.
func IDs(r rsm.Reader, span tally.Span, limit int) (ids []vault.PackID) {
	for _, raw := range r.Scan(span.Keys(key(packTable, nil))) {
		p := new(Pack)
		if mustRead(p.UnmarshalVTUnsafe(raw)); !p.share().copyable {
			continue
		}
		if ids = append(ids, p.PackID()); len(ids) == limit {
			break
		}
	}
	return ids
}
