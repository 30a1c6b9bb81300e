package refset

import (
	"encoding/binary"
	"iter"
	"math/bits"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// Slots is a set of one pack's slots, a bit each. The zero value is empty.
// Methods that return a Slots reuse the receiver's memory, as append does.
type Slots []uint64

func (s Slots) grow(words int) Slots {
	if words <= len(s) {
		return s
	}
	return append(s, make(Slots, words-len(s))...)
}

// With adds one slot.
func (s Slots) With(slot uint16) Slots { return s.WithRange(int(slot), int(slot)+1) }

// WithRange adds the slots in [from, to).
func (s Slots) WithRange(from, to int) Slots {
	s = s.grow((to + 63) / 64)
	for from < to {
		count := min(to-from, 64-from%64)
		s[from/64] |= ^uint64(0) >> (64 - count) << (from % 64)
		from += count
	}
	return s
}

// Has reports whether the slot is in the set.
func (s Slots) Has(slot uint16) bool {
	return int(slot/64) < len(s) && s[slot/64]&(1<<(slot%64)) != 0
}

// Or adds the slots of o.
func (s Slots) Or(o Slots) Slots {
	s = s.grow(len(o))
	for i, word := range o {
		s[i] |= word
	}
	return s
}

// And keeps only the slots that o has too.
func (s Slots) And(o Slots) Slots {
	s = s[:min(len(s), len(o))]
	for i := range s {
		s[i] &= o[i]
	}
	return s
}

// AndNot removes the slots of o.
func (s Slots) AndNot(o Slots) Slots {
	for i := range min(len(s), len(o)) {
		s[i] &^= o[i]
	}
	return s
}

func (s Slots) covers(o Slots) bool {
	for i, word := range o {
		if word != 0 && (i >= len(s) || word&^s[i] != 0) {
			return false
		}
	}
	return true
}

// Len counts the slots.
func (s Slots) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// Empty reports whether the set has no slot.
func (s Slots) Empty() bool { return s.next(0, 0) == len(s)*64 }

// AllBelow reports whether the set has no slot from end on.
func (s Slots) AllBelow(end int) bool { return s.next(end, 0) == len(s)*64 }

// next returns the first position from at on whose bit, flipped by invert, is set, or the end.
func (s Slots) next(at int, invert uint64) int {
	for ; at/64 < len(s); at += 64 - at%64 {
		if word := (s[at/64] ^ invert) >> (at % 64); word != 0 {
			return at + bits.TrailingZeros64(word)
		}
	}
	return len(s) * 64
}

// Runs yields each unbroken range of slots as [from, to), in order.
func (s Slots) Runs() iter.Seq2[int, int] {
	return func(yield func(from, to int) bool) {
		for from := s.next(0, 0); from < len(s)*64; {
			to := s.next(from, ^uint64(0))
			if !yield(from, to) {
				return
			}
			from = s.next(to, 0)
		}
	}
}

// All yields the slots in order.
func (s Slots) All() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for from, to := range s.Runs() {
			for slot := from; slot < to; slot++ {
				if !yield(uint16(slot)) {
					return
				}
			}
		}
	}
}

// Append encodes the set: for each run its length and the gap before it, as
// varints, and then a zero.
func (s Slots) Append(dst []byte) []byte {
	end := 0
	for from, to := range s.Runs() {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(to-from)), uint64(from-end))
		end = to
	}
	return append(dst, 0)
}

// Read adds the slots encoded at the start of raw, and returns the bytes after them.
func (s Slots) Read(raw []byte) (Slots, []byte, error) {
	for end := 0; ; {
		length, n := binary.Uvarint(raw)
		if n > 0 && length == 0 {
			return s, raw[n:], nil
		}
		gap, m := binary.Uvarint(raw[max(n, 0):])
		if n <= 0 || m <= 0 || length > vault.MaxSlots || gap > vault.MaxSlots || end+int(gap+length) > vault.MaxSlots {
			return s, nil, vault.Errorf(vault.Invalid, "malformed slot set")
		}
		from := end + int(gap)
		end = from + int(length)
		s, raw = s.WithRange(from, end), raw[n+m:]
	}
}
