package tree

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
)

// A node starts with the format's version, its type, its level and, in two
// bytes, how many records follow.
const (
	formatVersion = 1
	// splitVersion is that of a list of fragments, and of a node of extents that has a split chunk.
	splitVersion = 2
	headerSize   = 5

	entryNode    = 'E' // entries at level 0, children above
	extentNode   = 'X'
	fragmentNode = 'F'
)

// Limits of one node.
const (
	maxNodeBytes = 2 << 20
	maxRecords   = 8192
	// Its paths, written out in full.
	maxNodePathBytes = 1 << 20
	maxLevel         = 12
	// More than fit as pointers. A hole takes two bytes in a node, and many more in memory.
	maxNodeExtents = 1 << 16
)

// How a pointer's ref is written.
const (
	refNone     = iota // a hole
	refNextSlot        // the slot after the last ref's
	refNewPack         // a pack ID and a slot follow
	refOldPack         // plus the pack's number in this node; a slot follows
)

// writer encodes one node. Paths and refs are written against earlier ones in
// the same node only, so that each node can be read alone.
type writer struct {
	raw       []byte
	records   int
	path      string
	pathBytes int
	ref       vault.Ref
	packs     []vault.PackID
}

func (w *writer) start(nodeType byte, level int) {
	*w = writer{raw: append(w.raw[:0], formatVersion, nodeType, byte(level), 0, 0), packs: w.packs[:0]}
	if nodeType == fragmentNode {
		w.raw[0] = splitVersion
	}
}

// finish returns the node, which is valid until the next start.
func (w *writer) finish() []byte {
	binary.BigEndian.PutUint16(w.raw[3:], uint16(w.records))
	return w.raw
}

func (w *writer) uint(v uint64) { w.raw = binary.AppendUvarint(w.raw, v) }
func (w *writer) int(v int64)   { w.raw = binary.AppendVarint(w.raw, v) }

func (w *writer) string(s string) {
	w.uint(uint64(len(s)))
	w.raw = append(w.raw, s...)
}

func (w *writer) nextPath(path string) {
	shared := sharedPrefix(w.path, path)
	w.uint(uint64(shared))
	w.string(path[shared:])
	w.path = path
	w.pathBytes += len(path)
}

func (w *writer) pointer(p *vault.Pointer) {
	if len(w.packs) > 0 && p.Ref == (vault.Ref{Pack: w.ref.Pack, Slot: w.ref.Slot + 1}) {
		w.uint(refNextSlot)
	} else {
		if number := slices.Index(w.packs, p.Ref.Pack); number >= 0 {
			w.uint(refOldPack + uint64(number))
		} else {
			w.uint(refNewPack)
			w.raw, w.packs = append(w.raw, p.Ref.Pack[:]...), append(w.packs, p.Ref.Pack)
		}
		w.uint(uint64(p.Ref.Slot))
	}
	w.ref = p.Ref
	w.raw = append(w.raw, p.Key[:]...)
	w.uint(uint64(p.Size))
}

func (w *writer) extent(x *Extent, level int) {
	if x.IsHole() {
		w.uint(refNone)
	} else {
		w.pointer(&x.Pointer)
	}
	if x.IsHole() || level > 0 {
		w.uint(uint64(x.Length))
	}
}

// splitMark comes before a split chunk. It would otherwise be a hole of no length.
var splitMark = []byte{refNone, 0}

// listed adds a record to a node of extents or of fragments.
func (w *writer) listed(x *Extent, level int) {
	w.records++
	if x.IsSplit() {
		w.raw[0] = splitVersion
		w.raw = append(append(w.raw, splitMark...), x.Whole[:]...)
		level++ // it points to a node
	}
	w.extent(x, level)
}

// parser decodes one node. After its first error it returns only zeros.
type parser struct {
	raw []byte
	err error
	// splits says that it may hold split chunks.
	splits    bool
	level     int
	records   int
	path      []byte
	pathBytes int
	ref       vault.Ref
	packs     []vault.PackID
	// paths is set while a leaf is skimmed.
	paths *strings.Builder
	// spans, unless it is nil, gets the place of each pointer in a node of size bytes.
	spans []span
	size  int
}

func newParser(raw []byte, nodeType byte) (*parser, error) {
	if len(raw) > 0 && raw[0] != formatVersion && (raw[0] != splitVersion || nodeType == entryNode) {
		return nil, vault.Errorf(vault.Failed, "read tree: format %d is not known to this release: use a newer one", raw[0])
	}
	if len(raw) < headerSize || len(raw) > maxNodeBytes || raw[1] != nodeType {
		return nil, damaged(errEncoding)
	}
	p := &parser{raw: raw[headerSize:], level: int(raw[2]), records: int(binary.BigEndian.Uint16(raw[3:]))}
	if p.level > maxLevel || p.records == 0 || p.records > min(maxRecords, len(p.raw)) {
		return nil, damaged(errEncoding)
	}
	if nodeType == fragmentNode && (raw[0] != splitVersion || p.records > maxFragments) {
		return nil, damaged(errEncoding)
	}
	p.splits = raw[0] == splitVersion && nodeType == extentNode && p.level == 0
	return p, nil
}

func (p *parser) fail(err error) {
	if p.err == nil && err != nil {
		p.err, p.raw = err, nil
	}
}

// finish returns the first error, or one if bytes are left over.
func (p *parser) finish() error {
	if len(p.raw) > 0 {
		p.fail(errEncoding)
	}
	if p.err != nil {
		return damaged(p.err)
	}
	return nil
}

func (p *parser) uint(limit uint64) uint64 {
	if raw := p.raw; len(raw) > 0 && raw[0] < 0x80 && uint64(raw[0]) <= limit {
		p.raw = raw[1:]
		return uint64(raw[0])
	}
	v, n := binary.Uvarint(p.raw)
	if n <= 0 || v > limit {
		p.fail(errEncoding)
		return 0
	}
	p.raw = p.raw[n:]
	return v
}

func (p *parser) uint32() uint32 { return uint32(p.uint(math.MaxUint32)) }

func (p *parser) int() int64 {
	zigzag := p.uint(math.MaxUint64)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (p *parser) take(length int) (raw []byte) {
	if length > len(p.raw) {
		p.fail(errEncoding)
		return nil
	}
	raw, p.raw = p.raw[:length], p.raw[length:]
	return raw
}

func (p *parser) bytes() []byte { return p.take(int(p.uint(maxNodeBytes))) }

func (p *parser) nextPath() string {
	shared := p.uint(uint64(len(p.path)))
	p.path = append(p.path[:shared], p.bytes()...)
	if p.pathBytes += len(p.path); p.pathBytes > maxNodePathBytes {
		p.fail(errPath)
	}
	return p.currentPath()
}

// pointer leaves into as it is for a hole.
func (p *parser) pointer(into *vault.Pointer) {
	start := p.size - len(p.raw)
	switch how := p.uint(refOldPack + uint64(len(p.packs)) - 1); how {
	case refNone:
		return
	case refNextSlot:
		p.ref.Slot++
	case refNewPack:
		copy(p.ref.Pack[:], p.take(len(p.ref.Pack)))
		p.packs = append(p.packs, p.ref.Pack)
		p.ref.Slot = uint16(p.uint(vault.MaxSlots))
	default:
		p.ref = vault.Ref{Pack: p.packs[how-refOldPack], Slot: uint16(p.uint(vault.MaxSlots))}
	}
	into.Ref = p.ref
	copy(into.Key[:], p.take(len(into.Key)))
	into.Size = p.uint32()
	if len(p.packs) == 0 || !validPointer(into) {
		p.fail(errEncoding)
	}
	if p.spans != nil {
		p.spans = append(p.spans, span{uint32(start), uint32(p.size - len(p.raw))})
	}
}

func validPointer(p *vault.Pointer) bool {
	return !p.Ref.IsZero() && p.Ref.Slot < vault.MaxSlots && p.Size > 0 && p.Size <= chunk.MaxSize
}

// extents appends count extents of the level to list.
func (p *parser) extents(list []Extent, count, level int) []Extent {
	if len(list)+count > maxNodeExtents {
		p.fail(errEncoding)
	}
	for ; count > 0 && p.err == nil; count-- {
		list = append(list, Extent{})
		x := &list[len(list)-1]
		if p.splits && bytes.HasPrefix(p.raw, splitMark) {
			p.take(len(splitMark))
			x.Whole = new(vault.ChunkKey)
			copy(x.Whole[:], p.take(len(x.Whole)))
		}
		p.pointer(&x.Pointer)
		if x.Length = int64(x.Size); x.IsHole() || x.IsSplit() || level > 0 {
			x.Length = int64(p.uint(MaxFileSize))
		}
	}
	return list
}
