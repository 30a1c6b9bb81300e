package refset

import (
	"math"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// An encoded set that starts with repeatsVersion has the number of a bit next.
const (
	repeatsVersion = 2
	repeatsBits    = 63
)

// Repeats says how many times, beyond the first, each ref of a set is used.
// A pack's nth Slots holds the refs in whose number bit n is set.
type Repeats map[vault.PackID][]Slots

// Tally counts the uses of refs, so that taking some away shows exactly which are left (R2).
type Tally struct {
	Refs    Set
	Repeats Repeats
}

var errCount = vault.Errorf(vault.Damaged, "a chunk is used fewer than no times, or too many")

// Add adds uses to each of a pack's slots, or takes them away. After an error the tally is of no use.
func (t Tally) Add(pack vault.PackID, slots []uint16, uses int64) error {
	used, bits := t.Refs[pack], t.Repeats[pack]
	for _, slot := range slots {
		before := usesOf(slot, used, bits)
		after := before + uses
		if after < 0 || before < 0 { // an overflow too
			return errCount
		}
		if (before == 0) != (after == 0) {
			used = used.flip(slot)
		}
		for n, differ := 0, max(before-1, 0)^max(after-1, 0); differ != 0; n, differ = n+1, differ>>1 {
			if n == len(bits) {
				bits = append(bits, nil)
			}
			if differ&1 != 0 {
				bits[n] = bits[n].flip(slot)
			}
		}
	}
	if t.Refs[pack] = used; uses <= 0 && used.Empty() {
		delete(t.Refs, pack)
	}
	if len(bits) > 0 {
		t.Repeats[pack] = bits
	}
	return nil
}

func usesOf(slot uint16, used Slots, bits []Slots) int64 {
	if !used.Has(slot) {
		return 0
	}
	uses := int64(1)
	for n, set := range bits {
		if set.Has(slot) {
			uses += 1 << n
		}
	}
	return uses
}

// Count returns how many times a ref is used.
func (t Tally) Count(ref vault.Ref) int64 {
	return usesOf(ref.Slot, t.Refs[ref.Pack], t.Repeats[ref.Pack])
}

// CopyPack replaces a pack's counts by those of another tally, with which it then shares no memory for that pack.
func (t Tally) CopyPack(from Tally, pack vault.PackID) {
	delete(t.Refs, pack)
	delete(t.Repeats, pack)
	if slots := from.Refs[pack]; slots != nil {
		t.Refs[pack] = slices.Clone(slots)
	}
	for _, slots := range from.Repeats[pack] {
		t.Repeats[pack] = append(t.Repeats[pack], slices.Clone(slots))
	}
}

// Take moves some packs' counts to a tally of their own.
func (t Tally) Take(packs ...vault.PackID) Tally {
	taken := Tally{Refs: Set{}, Repeats: Repeats{}}
	for _, pack := range packs {
		taken.CopyPack(t, pack)
		t.CopyPack(Tally{}, pack)
	}
	return taken
}

func (s Slots) flip(slot uint16) Slots {
	s = s.grow(int(slot/64) + 1)
	s[slot/64] ^= 1 << (slot % 64)
	return s
}

// Uses adds up the uses of all refs, roughly if they are vast.
func (t Tally) Uses() float64 {
	total := float64(t.Refs.Len())
	for _, bits := range t.Repeats {
		for n, set := range bits {
			total += math.Ldexp(float64(set.Len()), n)
		}
	}
	return total
}

// EncodeParts returns encoded sets of about partBytes each, and at least one. They go beside
// those of the set itself, and a reader that only joins the parts gets that set unchanged.
func (r Repeats) EncodeParts(partBytes int) (parts [][]byte) {
	var planes []Set
	for pack, bits := range r {
		for n, slots := range bits {
			if n == len(planes) {
				planes = append(planes, Set{})
			}
			if !slots.Empty() {
				planes[n][pack] = slots
			}
		}
	}
	for n, plane := range planes {
		parts = plane.appendParts(parts, partBytes, repeatsVersion, byte(n))
	}
	if len(parts) == 0 {
		return [][]byte{{repeatsVersion, 0}}
	}
	return parts
}

// DecodeRepeats reads the repeats among a set's parts. It returns nil if they were not counted.
func DecodeRepeats(parts [][]byte) (r Repeats, err error) {
	for _, part := range parts {
		if len(part) == 0 || part[0] != repeatsVersion {
			continue
		}
		if r == nil {
			r = Repeats{}
		}
		if err := Walk(part, func(pack vault.PackID, slots Slots) {
			n, bits := int(part[1]), r[pack]
			bits = append(bits, make([]Slots, max(0, n+1-len(bits)))...)
			bits[n], r[pack] = bits[n].Or(slots), bits
		}); err != nil {
			return nil, err
		}
	}
	return r, nil
}
