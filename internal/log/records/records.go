// Package records is the state machine that keeps keyed records at two sites (R23). It runs in cell 0 of each.
// The first site is every record's home, and the second its twin.
//
// No copy ever holds a write that has not been decided, so whatever one copy has may be merged into any other.
//
// A change goes through the states of R5. The home has one open intent at most.
//
//	          intend          decide, settle
//	(asked) ----------> OPEN ----------------> MADE
//	                     |                      ^
//	                     | cancel               | the twin had decided already
//	                     v                      |
//	                OPEN, with an undo ---------+--> NOT_MADE
//
// An intent is cancelled if its ticket has perished, if the home has restarted, or if a record has come from
// elsewhere since it was logged. For example, a quota is raised from 1 to 2:
//
//	home: intend   checks the ticket and the revisions read, and prepares the record {2}. Readers still get 1.
//	twin: decide   has just the writes that the home had, so merges {2}, and keeps the audit entry.
//	home: settle   merges {2}, and records the audit entry.
//
// Had the link failed for minutes before the decision, the home would have cancelled, and the twin merged {1} under
// a later dot. That replaces {2}, should it turn up on disks that the twin has lost.
//
// An addition needs one site only. It removes nothing, and the twin decides no change until both sites have it.
package records

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// The sites, whose cells 0 keep the records.
const (
	Home vault.Site = 0
	Twin vault.Site = 1
)

// The limits of a change.
const (
	MaxKeyBytes    = 1 << 10
	MaxValueBytes  = 64 << 10
	MaxChangeBytes = 2 << 20
	// MaxVersions bounds the additions to one record between two changes.
	MaxVersions = 16
)

// pageBytes is where a page takes no further record.
const pageBytes = 512 << 10

// The tables. See docs/formats/records.md.
const (
	recordTable  = 'r'
	vectorTable  = 'v'
	countTable   = 'n'
	intentTable  = 'i'
	outcomeTable = 'o'
	requestTable = 'q'
	owedTable    = 'e'
)

func keyIn(table byte, rest ...byte) []byte { return append([]byte{byte(rsm.Records), table}, rest...) }

func nameKey(table byte, name uint64) []byte {
	return binary.BigEndian.AppendUint64(keyIn(table), name)
}

func recordKey(kind record.Kind, key []byte) []byte {
	return slices.Concat([]byte{byte(rsm.Records), recordTable, byte(kind)}, key)
}

type message interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// formatVersion is the first byte of a command, and of each stored message.
const formatVersion = 1

func encode(m message) []byte {
	raw, _ := m.MarshalVT() // no field can fail
	return append([]byte{formatVersion}, raw...)
}

// decode returns nil for nil. The store has checked the bytes, so others that it cannot read are a bug.
func decode[T any, P interface {
	*T
	message
}](raw []byte) *T {
	if raw == nil {
		return nil
	}
	m := new(T)
	if err := P(m).UnmarshalVT(raw[1:]); err != nil {
		panic(fmt.Sprintf("a stored %T is malformed: %v", m, err))
	}
	return m
}

// Get returns a record, or nil if its key has never been written.
func Get(r rsm.Reader, kind record.Kind, key []byte) *record.Record {
	return decode[record.Record](r.Get(recordKey(kind, key)))
}

// List yields the records of a kind that exist, in order of key, from after a key, which may be nil.
func List(r rsm.Reader, kind record.Kind, after []byte) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		for _, raw := range r.Scan(append(recordKey(kind, after), 0), rsm.PrefixEnd(recordKey(kind, nil))) {
			if found := decode[record.Record](raw); found.Exists() && !yield(found) {
				return
			}
		}
	}
}

// Removed returns the keys of a kind's records that have been removed, in order.
func Removed(r rsm.Reader, kind record.Kind) (keys []string) {
	for _, raw := range rsm.ScanPrefix(r, recordKey(kind, nil)) {
		if found := decode[record.Record](raw); !found.Exists() {
			keys = append(keys, string(found.Key))
		}
	}
	return keys
}

// VectorOf returns the writes that a copy is sure to have. It may have some records that are further on.
func VectorOf(r rsm.Reader) *record.Vector { return decode[record.Vector](r.Get(keyIn(vectorTable))) }

// Merge takes a delta into a copy, and reports whether that has changed.
func Merge(w rsm.Writer, delta *record.Delta) (changed bool) {
	set := func(key, value []byte) {
		if !bytes.Equal(w.Get(key), value) {
			w.Set(key, value)
			changed = true
		}
	}
	for _, theirs := range delta.GetRecords() {
		kind := record.Kind(theirs.Kind)
		set(recordKey(kind, theirs.Key), encode(record.Merge(Get(w, kind, theirs.Key), theirs)))
	}
	if own := VectorOf(w); own.Covers(delta.GetSince()) && !own.Covers(delta.GetUpTo()) {
		set(keyIn(vectorTable), encode(own.With(delta.UpTo.Dots...)))
	}
	return changed
}

// Changes returns one page of the records that have writes beyond a vector, among some kinds. after is nil, or the
// next of the page before. next is nil after the last page.
func Changes(
	r rsm.Reader, wanted func(record.Kind) bool, since *record.Vector, after []byte,
) (page []*record.Record, next []byte) {
	own, size, done := VectorOf(r).Only(wanted), 0, -1
	for _, dot := range own.Dots { // in order of kind
		if int(dot.Kind) <= done || since.Has(dot) {
			continue
		}
		done = int(dot.Kind)
		from := recordKey(record.Kind(dot.Kind), nil)
		to := rsm.PrefixEnd(from)
		if bytes.Compare(after, to) >= 0 {
			continue
		} else if bytes.Compare(after, from) > 0 {
			from = after
		}
		for key, raw := range r.Scan(from, to) {
			if size >= pageBytes {
				return page, bytes.Clone(key)
			}
			if found := decode[record.Record](raw); !since.Covers(found.Seen) {
				page, size = append(page, found), size+len(raw)
			}
		}
	}
	return page, nil
}

// None reports whether no record of a kind has ever been written. It is cheaper than looking for several keys.
func None(r rsm.Reader, kind record.Kind) bool {
	for range rsm.ScanPrefix(r, recordKey(kind, nil)) {
		return false
	}
	return true
}
