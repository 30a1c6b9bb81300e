package refset

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"github.com/lockvault/lockvault/internal/base/vault"
)

// A patch turns the parts of one encoded set into those of another. It is a version, a checksum of
// the result, and steps. Each step opens with a varint: a length times four, plus its kind.
const (
	patchVersion = 4
	patchHeader  = 1 + 4

	stepPart    = 0 // starts a part
	stepLiteral = 1 // the bytes follow
	stepCopy    = 2 // the number of an earlier part and an offset follow
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errPatch   = vault.Errorf(vault.Stale, "a refset's patch does not fit the parent's refset")
)

// Checksum tells whether some parts are those that a patch or a difference was made for.
func Checksum(parts [][]byte) (sum uint32) {
	for _, part := range parts {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// cursor reads the packs of parts in order. It takes a malformed part for ended.
type cursor struct {
	parts    [][]byte
	part, at int
	header   []byte // of the part
	entry    []byte // a pack's ID and slots, at at; nil at the end
}

func (c *cursor) advance() {
	for c.at += len(c.entry); c.part < len(c.parts); c.part, c.at = c.part+1, 0 {
		raw := c.parts[c.part]
		if c.at == 0 && len(raw) > 0 {
			rest, _ := packsOf(raw)
			c.at = len(raw) - len(rest)
			c.header = raw[:c.at]
		}
		if length := entryLength(raw[c.at:]); length > 0 {
			c.entry = raw[c.at:][:length]
			return
		}
	}
	c.entry = nil
}

// entryLength skips a pack's ID and runs, up to the zero that stands for a run's length.
func entryLength(raw []byte) int {
	isLength, starts := true, true
	for at := len(vault.PackID{}); at < len(raw); at++ {
		if isLength && starts && raw[at] == 0 {
			return at + 1
		}
		if starts = raw[at] < 0x80; starts {
			isLength = !isLength
		}
	}
	return 0
}

// Diff returns a patch from one set's parts to another's, or nil if it would be longer than limit.
func Diff(from, to [][]byte, limit int) []byte {
	patch := binary.BigEndian.AppendUint32([]byte{patchVersion}, Checksum(to))
	old := cursor{parts: from}
	old.advance()
	for _, raw := range to {
		patch = append(patch, stepPart)
		done := 0 // of raw
		literal := func(end int) {
			if end > done {
				patch = append(binary.AppendUvarint(patch, uint64(end-done)<<2|stepLiteral), raw[done:end]...)
			}
		}
		now := cursor{parts: [][]byte{raw}}
		for now.advance(); now.entry != nil && len(patch) <= limit; {
			for old.entry != nil && old.before(&now) {
				old.advance()
			}
			if !bytes.Equal(old.entry, now.entry) {
				now.advance()
				continue
			}
			literal(now.at)
			part, at, start := old.part, old.at, now.at
			for now.entry != nil && old.part == part && bytes.Equal(old.entry, now.entry) {
				done = now.at + len(now.entry)
				old.advance()
				now.advance()
			}
			patch = binary.AppendUvarint(patch, uint64(done-start)<<2|stepCopy)
			patch = binary.AppendUvarint(binary.AppendUvarint(patch, uint64(part)), uint64(at))
		}
		if literal(len(raw)); len(patch) > limit {
			return nil
		}
	}
	return patch
}

// before orders entries as EncodeParts does: the set's own and then each bit of its repeats, by pack.
func (c *cursor) before(o *cursor) bool {
	if order := bytes.Compare(c.header, o.header); order != 0 {
		return order < 0
	}
	return vault.PackID(c.entry).Compare(vault.PackID(o.entry)) < 0
}

// Patch returns the parts that a patch stands for. It fails as Stale unless from is what Diff was given.
func Patch(from [][]byte, patch []byte) (parts [][]byte, err error) {
	if len(patch) <= patchHeader || patch[0] != patchVersion || patch[patchHeader] != stepPart {
		return nil, errPatch
	}
	rest, malformed := patch[patchHeader:], false
	next := func(limit int) int {
		value, n := binary.Uvarint(rest)
		if n <= 0 || limit < 0 || value > uint64(limit) {
			malformed = true
			return 0
		}
		rest = rest[n:]
		return int(value)
	}
	for len(rest) > 0 {
		step := next(1 << 30)
		var source []byte
		switch length := step >> 2; step & 3 {
		case stepPart:
			parts = append(parts, nil)
		case stepLiteral:
			source, rest = rest, rest[min(length, len(rest)):]
		case stepCopy:
			if part := next(len(from) - 1); !malformed {
				source = from[part][next(len(from[part])):]
			}
		}
		if malformed || step>>2 > len(source) {
			return nil, errPatch
		}
		last := &parts[len(parts)-1]
		*last = append(*last, source[:step>>2]...)
	}
	if Checksum(parts) != binary.BigEndian.Uint32(patch[1:]) {
		return nil, errPatch
	}
	return parts, nil
}
