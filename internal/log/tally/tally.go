// Package tally keeps sums over a table of a state machine, so that two copies can be compared, or a question
// answered, without reading the table.
//
// A sum changes in the same entry of the log as the record that it covers, so it is never ahead of the table or behind
// it, on any disks. A table that an earlier release has filled is summed by commands, a step at a time, and its sums count
// only once the last step is logged. The package does no I/O.
package tally

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

const (
	digestSize = 8 + sha256.Size
	// stepRecords bounds what one command sums, and so how long it holds up the log.
	stepRecords = 1024
)

// Digest stands for a set of items: how many they are, and the sum of their SHA-256 hashes modulo 2^256.
// The zero value is the empty set.
type Digest struct {
	Count uint64
	sum   [4]uint64
}

// Of returns the digest of one item.
func Of(item []byte) Digest {
	hash := sha256.Sum256(item)
	return Digest{1, wordsOf(hash[:])}
}

func wordsOf(raw []byte) (words [4]uint64) {
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(raw[8*i:])
	}
	return words
}

// Add puts in the items of another digest.
func (d *Digest) Add(other Digest) {
	var carry uint64
	for i := range d.sum {
		d.sum[i], carry = bits.Add64(d.sum[i], other.sum[i], carry)
	}
	d.Count += other.Count
}

// Negated returns the digest that takes these items out of any to which it is added.
func (d Digest) Negated() (negated Digest) {
	var borrow uint64
	for i := range d.sum {
		negated.sum[i], borrow = bits.Sub64(0, d.sum[i], borrow)
	}
	negated.Count = -d.Count
	return negated
}

func (d Digest) append(raw []byte) []byte {
	raw = binary.LittleEndian.AppendUint64(raw, d.Count)
	for _, word := range d.sum {
		raw = binary.LittleEndian.AppendUint64(raw, word)
	}
	return raw
}

// Parse reads a row's value. An absent row is the empty set.
func Parse(raw []byte) Digest {
	if len(raw) != digestSize {
		return Digest{}
	}
	return Digest{binary.LittleEndian.Uint64(raw), wordsOf(raw[8:])}
}

// AddTo changes the digest under a key.
func AddTo(store rsm.Writer, key []byte, change Digest) {
	if change == (Digest{}) {
		return
	}
	if change.Add(Parse(store.Get(key))); change == (Digest{}) {
		store.Delete(key)
	} else {
		store.Set(key, change.append(make([]byte, 0, digestSize)))
	}
}

// Progress is the key under which a machine notes how far it has summed a table of 16-byte IDs.
type Progress []byte

// done sorts after every ID.
var done = bytes.Repeat([]byte{0xff}, 17)

// Done reports whether the sums cover the whole table.
func (p Progress) Done(r rsm.Reader) bool { return bytes.Equal(r.Get(p), done) }

// Covers reports whether a change to an ID's record must change the sums.
func (p Progress) Covers(r rsm.Reader, id []byte) bool { return bytes.Compare(id, r.Get(p)) <= 0 }

// Step gives sum the next records of the table that has a prefix, which are covered from then on. sum may write.
func (p Progress) Step(store rsm.Writer, prefix []byte, sum func(id, record []byte)) {
	var ids, records [][]byte
	for key, record := range store.Scan(slices.Concat(prefix, store.Get(p), []byte{0}), rsm.PrefixEnd(prefix)) {
		if ids, records = append(ids, slices.Clone(key[len(prefix):])), append(records, slices.Clone(record)); len(ids) == stepRecords {
			break
		}
	}
	for i, id := range ids {
		sum(id, records[i])
	}
	if len(ids) < stepRecords {
		store.Set(p, done)
	} else {
		store.Set(p, ids[len(ids)-1])
	}
}

// Range is some neighbouring IDs, named by the first eight bytes of the lowest. IDs begin with a cell and a time,
// so a night's changes fall in few ranges.
type Range uint64

// Ranges is a table of digests, one for each range that has items.
type Ranges struct {
	Prefix []byte
	// Bits is how many of the lowest bits of those eight bytes vary within a range.
	Bits int
}

// Of returns the range of an ID.
func (t Ranges) Of(id []byte) Range { return Range(binary.BigEndian.Uint64(id) >> t.Bits << t.Bits) }

// Key returns that of a range's row.
func (t Ranges) Key(at Range) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(t.Prefix)+8), t.Prefix...), uint64(at))
}

// From yields the rows in order, from a range on.
func (t Ranges) From(r rsm.Reader, first Range) iter.Seq2[Range, Digest] {
	return func(yield func(Range, Digest) bool) {
		for key, value := range r.Scan(t.Key(first), rsm.PrefixEnd(t.Prefix)) {
			if !yield(Range(binary.BigEndian.Uint64(key[len(t.Prefix):])), Parse(value)) {
				return
			}
		}
	}
}

// Span is the IDs that sort after one string of bytes and before another. Nil is no bound, so the zero value is all.
type Span struct{ After, Before []byte }

// Keys returns the bounds of a scan of the span, in the table that has a prefix.
func (s Span) Keys(prefix []byte) (from, to []byte) {
	if from = slices.Concat(prefix, s.After, []byte{0}); len(s.Before) == 0 {
		return from, rsm.PrefixEnd(prefix)
	}
	return from, slices.Concat(prefix, s.Before)
}

// AnyHolds reports whether an ID is in one of some spans, which are in order and do not overlap.
func AnyHolds(spans []Span, id []byte) bool {
	after, _ := slices.BinarySearchFunc(spans, id, func(s Span, id []byte) int { return bytes.Compare(s.After, id) })
	return after > 0 && (len(spans[after-1].Before) == 0 || bytes.Compare(id, spans[after-1].Before) < 0)
}

// Span returns the IDs of the ranges from one to another.
func (t Ranges) Span(first, last Range) Span {
	span := Span{After: binary.BigEndian.AppendUint64(nil, uint64(first))}
	if end := last + 1<<t.Bits; end > last {
		span.Before = binary.BigEndian.AppendUint64(nil, uint64(end))
	}
	return span
}
