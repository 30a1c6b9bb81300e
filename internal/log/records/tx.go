package records

import (
	"bytes"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/audit"
	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/rsm"
)

// Tx builds a change from one state. The change acts only if nothing that was read or written here has been
// written since, so an edit that checks a record, or its Revision, is a compare-and-set. Reads do not see its writes.
type Tx struct {
	state  rsm.Reader
	reads  []*Read
	writes []*Write
}

// Begin starts a change.
func Begin(state rsm.Reader) *Tx { return &Tx{state: state} }

// Get returns a record, or nil if its key has never been written.
func (tx *Tx) Get(kind record.Kind, key []byte) *record.Record {
	tx.read(kind, key)
	return Get(tx.state, kind, key)
}

// List yields the records of a kind. The change then gives way to any other of that kind.
func (tx *Tx) List(kind record.Kind) iter.Seq[*record.Record] {
	tx.read(kind, nil)
	return List(tx.state, kind, nil)
}

// Put writes a record. An empty value removes it. Of two writes to a key, the later counts.
func (tx *Tx) Put(kind record.Kind, key, value []byte) {
	tx.read(kind, key)
	tx.writes = append(tx.writes, &Write{Kind: uint32(kind), Key: key, Value: value})
}

// Change returns what has been read and written, without a name or a request.
func (tx *Tx) Change() *Change {
	order := func(a, b *Write) int {
		return bytes.Compare(recordKey(record.Kind(a.Kind), a.Key), recordKey(record.Kind(b.Kind), b.Key))
	}
	writes := slices.Clone(tx.writes)
	slices.Reverse(writes)
	slices.SortStableFunc(writes, order)
	return &Change{Reads: tx.reads, Writes: slices.CompactFunc(writes, func(a, b *Write) bool { return order(a, b) == 0 })}
}

func (tx *Tx) read(kind record.Kind, key []byte) {
	tx.reads = append(tx.reads, &Read{Kind: uint32(kind), Key: key, Revision: revisionOf(tx.state, kind, key)})
}

func revisionOf(r rsm.Reader, kind record.Kind, key []byte) uint64 {
	if len(key) == 0 {
		return VectorOf(r).Of(kind).Digest()
	}
	return Get(r, kind, key).Revision()
}

// Check refuses a change that is malformed or too large.
func (c *Change) Check() error {
	if c.GetName() == 0 {
		return vault.Errorf(vault.Invalid, "the change to the records has no name")
	}
	if size := c.SizeVT(); size > MaxChangeBytes {
		return vault.Errorf(vault.Invalid, "the change to the records has %d bytes: the limit is %d", size, MaxChangeBytes)
	}
	if slices.ContainsFunc(c.Request.GetEvents(), func(e *audit.Event) bool { return len(e.Backup) > 0 }) {
		return vault.Errorf(vault.Invalid, "the audit entry of a change to the records can name a backup only in its detail")
	}
	for _, w := range c.Writes {
		kind := record.Kind(w.Kind)
		switch {
		case kind == 0 || uint32(kind) != w.Kind:
			return vault.Errorf(vault.Invalid, "no kind of record has the number %d", w.Kind)
		case len(w.Key) == 0 || len(w.Key) > MaxKeyBytes:
			return vault.Errorf(vault.Invalid, "a record's key has 1 to %d bytes, not %d", MaxKeyBytes, len(w.Key))
		case len(w.Value) > MaxValueBytes:
			return vault.Errorf(vault.Invalid, "a record has at most %d bytes, not %d", MaxValueBytes, len(w.Value))
		case !kind.OnNodes() && len(c.Request.GetEvents()) == 0:
			return vault.Errorf(vault.Invalid, "a change to records of kind %d needs an audit entry for the marks to name", kind)
		}
	}
	return nil
}
