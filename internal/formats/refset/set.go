// Package refset holds sets of refs: for each pack, which of its slots.
//
// A Set never holds a pack without slots, and never shares memory with another
// Set or with the bytes that it was read from.
package refset

import (
	"iter"
	"maps"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// formatVersion is the first byte of an encoded Set.
const formatVersion = 1

// Set is a set of refs. A nil Set can be read but not added to.
type Set map[vault.PackID]Slots

// Of returns the set of the refs, leaving out zero ones.
func Of(refs ...vault.Ref) Set {
	s := Set{}
	for _, ref := range refs {
		if !ref.IsZero() {
			s.Add(ref)
		}
	}
	return s
}

// Add adds one ref.
func (s Set) Add(ref vault.Ref) { s[ref.Pack] = s[ref.Pack].With(ref.Slot) }

// Has reports whether the ref is in the set.
func (s Set) Has(ref vault.Ref) bool { return s[ref.Pack].Has(ref.Slot) }

// Merge adds the refs of o.
func (s Set) Merge(o Set) {
	for pack, slots := range o {
		s[pack] = s[pack].Or(slots)
	}
}

// Subtract removes the refs of o.
func (s Set) Subtract(o Set) {
	smaller := s
	if len(o) < len(s) {
		smaller = o
	}
	for pack := range smaller {
		if s[pack].AndNot(o[pack]).Empty() {
			delete(s, pack)
		}
	}
}

// Without returns a new set of the refs that are not in o.
func (s Set) Without(o Set) Set {
	rest := Set{}
	for pack, slots := range s {
		if other := o[pack]; !other.covers(slots) {
			rest[pack] = slices.Clone(slots).AndNot(other)
		}
	}
	return rest
}

// Covers reports whether every ref of o is in s.
func (s Set) Covers(o Set) bool {
	for pack, slots := range o {
		if !s[pack].covers(slots) {
			return false
		}
	}
	return true
}

// Clone returns an independent copy, which is never nil.
func (s Set) Clone() Set {
	c := make(Set, len(s))
	c.Merge(s)
	return c
}

// Len counts the refs.
func (s Set) Len() (count int) {
	for _, slots := range s {
		count += slots.Len()
	}
	return count
}

// Packs returns the packs in order.
func (s Set) Packs() []vault.PackID {
	packs := slices.AppendSeq(make([]vault.PackID, 0, len(s)), maps.Keys(s))
	slices.SortFunc(packs, vault.PackID.Compare)
	return packs
}

// All yields the refs in order.
func (s Set) All() iter.Seq[vault.Ref] {
	return func(yield func(vault.Ref) bool) {
		for _, pack := range s.Packs() {
			for slot := range s[pack].All() {
				if !yield(vault.Ref{Pack: pack, Slot: slot}) {
					return
				}
			}
		}
	}
}

// Encode returns the format's version, then each pack's ID and slots, in order.
func (s Set) Encode() []byte {
	raw := append(make([]byte, 0, 1+len(s)*24), formatVersion)
	for _, pack := range s.Packs() {
		raw = s[pack].Append(append(raw, pack[:]...))
	}
	return raw
}

// EncodeParts splits the set by pack into encoded sets of about partBytes each.
func (s Set) EncodeParts(partBytes int) [][]byte { return s.appendParts(nil, partBytes, formatVersion) }

func (s Set) appendParts(parts [][]byte, partBytes int, header ...byte) [][]byte {
	for i, pack := range s.Packs() {
		if i == 0 || len(parts[len(parts)-1]) >= partBytes {
			parts = append(parts, slices.Clone(header))
		}
		last := &parts[len(parts)-1]
		*last = s[pack].Append(append(*last, pack[:]...))
	}
	return parts
}

// Decode reads an encoded set. No bytes mean the empty set.
func Decode(raw []byte) (Set, error) {
	s := Set{}
	return s, s.MergeEncoded(raw)
}

// MergeEncoded adds the refs of an encoded set. After an error s holds some of them.
func (s Set) MergeEncoded(raw []byte) error {
	_, err := s.MergeCounting(raw)
	return err
}

// MergeCounting is MergeEncoded, and also returns how many packs the encoded set has.
func (s Set) MergeCounting(raw []byte) (packs int, err error) {
	err = eachPack(raw, func(pack vault.PackID, raw []byte) ([]byte, error) {
		known := s[pack]
		slots, rest, err := known.Read(raw) // in place, unless it has to grow
		if len(slots) > len(known) {
			s[pack] = slots
		}
		packs++
		return rest, err
	})
	return packs, err
}

// Walk calls visit for each pack of an encoded set. slots is valid only during the call.
func Walk(raw []byte, visit func(pack vault.PackID, slots Slots)) error {
	var slots Slots
	return eachPack(raw, func(pack vault.PackID, raw []byte) (rest []byte, err error) {
		slots, rest, err = slots[:0].Read(raw)
		if err == nil && len(slots) > 0 {
			visit(pack, slots)
		}
		return rest, err
	})
}

// eachPack has readSlots read each pack's slots from the start of some bytes, and return the rest.
func eachPack(raw []byte, readSlots func(vault.PackID, []byte) ([]byte, error)) (err error) {
	if len(raw) == 0 {
		return nil
	}
	raw, err = packsOf(raw)
	for err == nil && len(raw) > 0 {
		const idBytes = len(vault.PackID{})
		if len(raw) <= idBytes {
			return vault.Errorf(vault.Invalid, "truncated refset")
		}
		raw, err = readSlots(vault.PackID(raw), raw[idBytes:])
	}
	return err
}

// packsOf returns what follows an encoded set's header.
func packsOf(raw []byte) ([]byte, error) {
	switch {
	case raw[0] == formatVersion:
		return raw[1:], nil
	case raw[0] == repeatsVersion && len(raw) > 1 && raw[1] < repeatsBits:
		return raw[2:], nil
	case raw[0] == writtenVersion && len(raw) >= writtenHeader:
		return raw[writtenHeader:], nil
	}
	return nil, vault.Errorf(vault.Invalid, "refset format %d is not known to this release", raw[0])
}

// ByCell splits the set by the cell of each pack. The parts are views that
// share its memory, so they are only for reading.
func (s Set) ByCell() map[vault.CellID]Set {
	cells := map[vault.CellID]Set{}
	for pack, slots := range s {
		if cells[pack.Cell()] == nil {
			cells[pack.Cell()] = Set{}
		}
		cells[pack.Cell()][pack] = slots
	}
	return cells
}
