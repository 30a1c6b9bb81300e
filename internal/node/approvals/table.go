package approvals

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/record"
	"github.com/lockvault/lockvault/internal/log/records"
)

type message[T any] interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

// table is the records of one kind, within a change. Their keys are slot numbers, which are used again:
// a removed record would leave its key for good.
type table[T any, P message[T]] struct {
	tx    *records.Tx // nil if the rows are kept elsewhere
	kind  record.Kind
	slots []P // nil where one is free
}

// load takes a slot for free unless it has one value, and that is live. Only parted histories leave several.
func load[T any, P message[T]](tx *records.Tx, kind record.Kind, live func(P) bool) *table[T, P] {
	t := &table[T, P]{tx: tx, kind: kind}
	for r := range tx.List(kind) {
		values, row := r.Values(), P(new(T))
		if len(values) != 1 || row.UnmarshalVT(values[0]) != nil || !live(row) {
			continue
		}
		gap := int(binary.BigEndian.Uint32(r.Key)) - len(t.slots)
		t.slots = append(append(t.slots, make([]P, gap)...), row)
	}
	return t
}

func (t *table[T, P]) all() iter.Seq[P] {
	return func(yield func(P) bool) {
		for _, row := range t.slots {
			if row != nil && !yield(row) {
				return
			}
		}
	}
}

func (t *table[T, P]) find(match func(P) bool) P {
	for row := range t.all() {
		if match(row) {
			return row
		}
	}
	return nil
}

// save writes a row to its slot, or a new one to the first that is free.
func (t *table[T, P]) save(row P) {
	at := slices.Index(t.slots, row)
	if at < 0 {
		t.slots = append(t.slots, nil)
		at = slices.Index(t.slots, nil)
		t.slots[at] = row
	}
	if t.tx != nil {
		value, _ := row.MarshalVT() // no field can fail
		t.tx.Put(t.kind, binary.BigEndian.AppendUint32(nil, uint32(at)), value)
	}
}
