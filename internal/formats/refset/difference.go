package refset

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A Difference turns the parts of one encoded set, its base, into those of another. Unlike a patch it can take slots
// out of a pack without naming the pack, and it can be marked without its base: whatever its steps say, the result has
// no ref that is neither in the base nor in Added.
//
// It is a version, the checksums of the base and of the result, the number of parts, the length of the steps, the steps,
// and an encoded set. Each step opens with a varint: a count times eight, plus its kind.
type Difference []byte

const (
	differenceVersion = 5
	differenceHeader  = 1 + 4*4

	startPart = 0 // count bytes follow, which are the part's header
	keepPacks = 1 // of the base
	dropPacks = 2 // of the base
	addPacks  = 3 // from the encoded set
	trimPack  = 4 // keeps count packs, and then one more without the slots that follow
	kindBits  = 3

	packIDBytes = len(vault.PackID{})
)

var errDifference = vault.Errorf(vault.Stale, "a refset's difference does not fit its base")

// Valid reports whether the methods that read the header may be called.
func (d Difference) Valid() bool {
	return len(d) > differenceHeader && d[0] == differenceVersion && d.stepBytes() < len(d)-differenceHeader &&
		d.Parts() > 0 && d.Parts() <= d.stepBytes()
}

// BaseChecksum returns the Checksum of the base.
func (d Difference) BaseChecksum() uint32 { return binary.BigEndian.Uint32(d[1:]) }

// Checksum returns that of the result.
func (d Difference) Checksum() uint32 { return binary.BigEndian.Uint32(d[5:]) }

// Parts returns how many the result has.
func (d Difference) Parts() int { return int(binary.BigEndian.Uint32(d[9:])) }

func (d Difference) stepBytes() int { return int(binary.BigEndian.Uint32(d[13:])) }

// Added returns an encoded set, not in order, of refs of the result. It has all that the base lacks.
func (d Difference) Added() []byte { return d[differenceHeader+d.stepBytes():] }

// stepWriter joins steps of one kind.
type stepWriter struct {
	raw         []byte
	kind, count int
}

func (w *stepWriter) write(kind, count int) {
	w.raw = binary.AppendUvarint(w.raw, uint64(count<<kindBits|kind))
}

func (w *stepWriter) flush() {
	if w.count > 0 {
		w.write(w.kind, w.count)
	}
	w.count = 0
}

func (w *stepWriter) one(kind int) {
	if kind != w.kind {
		w.flush()
	}
	w.kind = kind
	w.count++
}

func (w *stepWriter) trim(lost Slots) {
	if w.kind != keepPacks {
		w.flush()
	}
	w.write(trimPack, w.count)
	w.raw, w.count = lost.Append(w.raw), 0
}

// Differ returns the difference from a base to some parts. It returns nil if that would be longer than limit,
// or would not give those parts back byte for byte.
func Differ(base, parts [][]byte, limit int) Difference {
	var steps stepWriter
	var had, has Slots
	added, old := []byte{formatVersion}, cursor{parts: base}
	old.advance()
	for _, part := range parts {
		if len(part) == 0 {
			return nil
		}
		now := cursor{parts: [][]byte{part}}
		now.advance()
		steps.flush()
		steps.write(startPart, len(now.header))
		steps.raw = append(steps.raw, now.header...)
		for ; now.entry != nil; now.advance() {
			for ; old.entry != nil && old.before(&now); old.advance() {
				steps.one(dropPacks)
			}
			samePack := old.entry != nil && !now.before(&old)
			if samePack && bytes.Equal(old.entry, now.entry) {
				steps.one(keepPacks)
				old.advance()
				continue
			}
			if samePack {
				had, has = slotsOf(old.entry, had), slotsOf(now.entry, has)
			}
			if samePack && had.covers(has) {
				steps.trim(had.AndNot(has))
				old.advance()
				continue
			}
			steps.one(addPacks)
			if added = append(added, now.entry...); len(added) > limit {
				return nil
			}
		}
	}
	steps.flush()
	d := Difference{differenceVersion}
	for _, field := range []uint32{Checksum(base), Checksum(parts), uint32(len(parts)), uint32(len(steps.raw))} {
		d = binary.BigEndian.AppendUint32(d, field)
	}
	if d = slices.Concat(d, steps.raw, added); len(d) > limit {
		return nil
	}
	if again, err := d.Apply(base); err != nil || !slices.EqualFunc(again, parts, bytes.Equal) {
		return nil
	}
	return d
}

// slotsOf reads an entry's slots into some memory. Those of a malformed entry fail the comparison that ends Differ and Apply.
func slotsOf(entry []byte, into Slots) Slots {
	slots, _, _ := into[:0].Read(entry[packIDBytes:])
	return slots
}

// Apply returns the parts that the difference stands for. It fails as Stale unless base is what Differ was given.
func (d Difference) Apply(base [][]byte) (parts [][]byte, err error) {
	if !d.Valid() {
		return nil, errDifference
	}
	old, added := cursor{parts: base}, cursor{parts: [][]byte{d.Added()}}
	old.advance()
	added.advance()
	size := len(d)
	for _, part := range base {
		size += len(part)
	}
	out, starts := make([]byte, 0, size), []int(nil)
	var had, lost Slots
	for steps := []byte(d[differenceHeader:][:d.stepBytes()]); len(steps) > 0; {
		step, n := binary.Uvarint(steps)
		if n <= 0 || step>>kindBits > uint64(size) {
			return nil, errDifference
		}
		kind, count, fits := int(step&(1<<kindBits-1)), int(step>>kindBits), false
		steps = steps[n:]
		switch kind {
		case startPart:
			if fits = count <= len(steps) && isHeader(steps[:count]); fits {
				starts = append(starts, len(out))
				out, steps = append(out, steps[:count]...), steps[count:]
			}
		case keepPacks:
			out, fits = old.take(out, count)
		case dropPacks:
			for ; count > 0 && old.entry != nil; count-- {
				old.advance()
			}
			fits = count == 0
		case addPacks:
			out, fits = added.take(out, count)
		case trimPack:
			out, fits = old.take(out, count)
			lost, steps, err = lost[:0].Read(steps)
			if fits = fits && err == nil && old.entry != nil; fits {
				had = slotsOf(old.entry, had).AndNot(lost)
				out = had.Append(append(out, old.entry[:packIDBytes]...))
				old.advance()
			}
		}
		if !fits {
			return nil, errDifference
		}
	}
	for i, end := range append(starts, len(out))[1:] {
		parts = append(parts, out[starts[i]:end:end])
	}
	if len(parts) != d.Parts() || Checksum(parts) != d.Checksum() {
		return nil, errDifference
	}
	return parts, nil
}

// isHeader reports whether some bytes are a part without packs.
func isHeader(raw []byte) bool {
	if len(raw) == 0 {
		return false
	}
	packs, err := packsOf(raw)
	return err == nil && len(packs) == 0
}

// take appends the next entries, and reports whether there were that many.
func (c *cursor) take(out []byte, count int) ([]byte, bool) {
	for ; count > 0 && c.entry != nil; count-- {
		out = append(out, c.entry...)
		c.advance()
	}
	return out, count == 0
}
