package shard

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/log/lsm"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The table of places says where each shard lies. It is a cache of the segments' footers: what
// is saved of it is how things stood at one moment, and load finds what has happened since.
// docs/formats/packs.md describes it.

const (
	placesFolder  = "places"
	placesVersion = 1

	byKey, bySegment, segmentTable = "sk", "sp", "ss"

	keyBytes, placeBytes, segmentRecordBytes, summaryBytes = 17, 37, 14, 33

	endOfSegments = math.MaxUint64
)

var placesUses = []rsm.Use{
	{Prefix: []byte(byKey), SeldomAbsent: true}, {Prefix: []byte(bySegment), ScanOnly: true}, {Prefix: []byte(segmentTable), SeldomAbsent: true},
}

var placesFormat = lsm.Format{
	Space: 'p', PointKey: "s",
	Encode: func(_ byte, at lsm.Point) []byte { return append([]byte{placesVersion}, at.Note...) },
	Decode: func(raw []byte) (byte, lsm.Point, error) {
		if len(raw) > 0 && raw[0] > placesVersion {
			return 0, lsm.Point{}, vault.Errorf(vault.Invalid, "its format is not known to this release")
		} else if len(raw) < summaryBytes || (len(raw)-summaryBytes)%8 != 0 {
			return 0, lsm.Point{}, errors.New("it has no sound summary")
		}
		return 'p', lsm.Point{Note: raw[1:]}, nil
	},
}

// summary is saved with the table.
type summary struct {
	next     uint64 // number of the next segment
	segments int64
	used     int64
	clock    time.Duration // no shard was stored later
	open     []uint64      // the segments that may yet grow
}

func (sum *summary) encode() []byte {
	raw := make([]byte, 0, summaryBytes+8*len(sum.open))
	for _, field := range append([]uint64{sum.next, uint64(sum.segments), uint64(sum.used), uint64(sum.clock)}, sum.open...) {
		raw = binary.BigEndian.AppendUint64(raw, field)
	}
	return raw
}

func parseSummary(raw []byte) summary {
	if raw == nil {
		return summary{}
	}
	var fields []uint64
	for field := range slices.Chunk(raw, 8) {
		fields = append(fields, binary.BigEndian.Uint64(field))
	}
	return summary{fields[0], int64(fields[1]), int64(fields[2]), time.Duration(fields[3]), fields[4:]}
}

// segment is a file.
type segment struct {
	number uint64
	size   int64
	// garbage counts the times that it came to hold bytes which no shard owns, and which are not wiped.
	garbage uint32
	// torn says that its footer cannot be trusted to name those, so that only a rewrite removes them.
	torn bool
	// wiped says that zeros take up some of its space.
	wiped bool
}

func (seg *segment) disown() { seg.garbage++ }

func (seg *segment) tear() { seg.garbage, seg.torn = seg.garbage+1, true }

func (seg *segment) encode() []byte {
	raw := binary.BigEndian.AppendUint64(make([]byte, 0, segmentRecordBytes), uint64(seg.size))
	return append(binary.BigEndian.AppendUint32(raw, seg.garbage), flagByte(seg.torn), flagByte(seg.wiped))
}

func parseSegment(number uint64, raw []byte) segment {
	return segment{number, int64(binary.BigEndian.Uint64(raw)), binary.BigEndian.Uint32(raw[8:]), raw[12] != 0, raw[13] != 0}
}

func flagByte(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// place is where one copy of a shard lies.
type place struct {
	segment, begun uint64
	stored         time.Duration // by the store's clock; zero for one that load found
	offset, length uint32
	slots, live    uint16 // those in its table, and those not known to be wiped
	damaged        bool
}

func (p place) end() uint32 { return p.offset + p.length }

// is reports whether two places are the same, whatever has been found out about them.
func (p place) is(other place) bool {
	p.damaged = other.damaged
	return p == other
}

func (p place) encode() []byte {
	be := binary.BigEndian
	raw := be.AppendUint64(be.AppendUint64(be.AppendUint64(make([]byte, 0, placeBytes), p.segment), p.begun), uint64(p.stored))
	return append(be.AppendUint16(be.AppendUint16(be.AppendUint32(be.AppendUint32(raw, p.offset), p.length), p.slots), p.live), flagByte(p.damaged))
}

func parsePlace(raw []byte) place {
	be := binary.BigEndian
	return place{
		be.Uint64(raw), be.Uint64(raw[8:]), time.Duration(be.Uint64(raw[16:])),
		be.Uint32(raw[24:]), be.Uint32(raw[28:]), be.Uint16(raw[32:]), be.Uint16(raw[34:]), raw[36] != 0,
	}
}

func numbered(table string, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(table)+8+keyBytes), table...), number)
}

func (k Key) after(prefix []byte) []byte { return append(append(prefix, k.Pack[:]...), k.Index) }

// txn is the table as one view or update sees it. After an error it finds nothing.
type txn struct {
	version *lsm.Version
	err     error

	// These are nil in a view.
	writer *lsm.Writer
	*summary
	changed []uint64 // the segments in which a shard has changed or gone
}

func (t *txn) get(key []byte) (raw []byte) {
	if t.err == nil {
		raw, t.err = t.version.Find(key)
	}
	return raw
}

func (t *txn) each(from, to []byte, visit func(key, value []byte) bool) {
	if t.err == nil {
		t.err = cmp.Or(t.version.Each(from, to, visit), t.err)
	}
}

func (t *txn) shard(key Key) (p place, ok bool) {
	if raw := t.get(key.after([]byte(byKey))); raw != nil {
		return parsePlace(raw), true
	}
	return p, false
}

func (t *txn) segment(number uint64) (seg segment, ok bool) {
	if raw := t.get(numbered(segmentTable, number)); raw != nil {
		return parseSegment(number, raw), true
	}
	return segment{number: number}, false
}

// shardsFrom yields them from a pack on, in the order of their packs.
func (t *txn) shardsFrom(first vault.PackID) iter.Seq2[Key, place] {
	return t.shardsBetween(append([]byte(byKey), first[:]...), rsm.PrefixEnd([]byte(byKey)))
}

// shardsIn yields those of the segments from one number and before another, by segment.
func (t *txn) shardsIn(from, to uint64) iter.Seq2[Key, place] {
	return t.shardsBetween(numbered(bySegment, from), numbered(bySegment, to))
}

func (t *txn) shardsBetween(from, to []byte) iter.Seq2[Key, place] {
	return func(yield func(Key, place) bool) {
		t.each(from, to, func(key, value []byte) bool {
			return yield(Key{vault.PackID(key[len(key)-keyBytes:]), key[len(key)-1]}, parsePlace(value))
		})
	}
}

func (t *txn) segmentsIn(from, to uint64) iter.Seq[segment] {
	return func(yield func(segment) bool) {
		t.each(numbered(segmentTable, from), numbered(segmentTable, to), func(key, value []byte) bool {
			return yield(parseSegment(binary.BigEndian.Uint64(key[len(segmentTable):]), value))
		})
	}
}

// setShard is for a shard that has no place, or one in the same segment.
func (t *txn) setShard(key Key, p place) {
	t.changed = append(t.changed, p.segment)
	t.addShard(key, p)
}

// addShard is for a shard that has no place.
func (t *txn) addShard(key Key, p place) {
	raw := p.encode()
	t.writer.Set(key.after([]byte(byKey)), raw)
	t.writer.Set(key.after(numbered(bySegment, p.segment)), raw)
}

func (t *txn) deleteShard(key Key, p place) {
	t.changed = append(t.changed, p.segment)
	t.writer.Delete(key.after([]byte(byKey)))
	t.writer.Delete(key.after(numbered(bySegment, p.segment)))
}

// disown forgets a shard whose bytes are still there.
func (t *txn) disown(key Key, p place) {
	t.deleteShard(key, p)
	t.edit(p.segment, (*segment).disown)
}

// index makes p the shard's place, instead of any other.
func (t *txn) index(key Key, p place) {
	if old, ok := t.shard(key); ok {
		t.disown(key, old)
		p.begun = max(p.begun, old.begun)
	}
	t.addShard(key, p)
}

// edit changes a segment's record, which it makes if there is none.
func (t *txn) edit(number uint64, change func(*segment)) {
	seg, known := t.segment(number)
	before := seg.size
	change(&seg)
	t.writer.Set(numbered(segmentTable, number), seg.encode())
	t.used, t.segments, t.next = t.used+seg.size-before, t.segments+int64(flagByte(!known)), max(t.next, number+1)
}

// forget drops a segment, and the shards that it still has.
func (t *txn) forget(number uint64) {
	seg, known := t.segment(number)
	if !known {
		return
	}
	var keys []Key
	for key := range t.shardsIn(number, number+1) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		t.deleteShard(key, place{segment: number})
	}
	t.writer.Delete(numbered(segmentTable, number))
	t.used, t.segments = t.used-seg.size, t.segments-1
	t.finish(number)
}

// finish notes that a segment grows no more.
func (t *txn) finish(number uint64) {
	t.open = slices.DeleteFunc(t.open, func(open uint64) bool { return open == number })
}
