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
	tx     *records.Tx // nil if the rows are kept elsewhere
	kind   record.Kind
	slots  []P // nil where one is free
	rivals []P // the further values of slots that have several. They are only read
}

// load takes a slot for free unless it has a live value. Only parted histories leave several, and the strictest reading counts:
// all of them if they are passes, which add up to a limit, and none if they are approvals, of which one may be the other's use.
func load[T any, P message[T]](tx *records.Tx, kind record.Kind, live func(P) bool) *table[T, P] {
	t := &table[T, P]{tx: tx, kind: kind}
	for r := range tx.List(kind) {
		var rows []P
		for _, value := range r.Values() {
			if row := P(new(T)); len(value) > 0 && row.UnmarshalVT(value) == nil && live(row) {
				rows = append(rows, row)
			}
		}
		if len(rows) == 0 || len(r.Values()) > 1 && kind == record.Approval {
			continue
		}
		gap := int(binary.BigEndian.Uint32(r.Key)) - len(t.slots)
		t.slots = append(append(t.slots, make([]P, gap)...), rows[0])
		t.rivals = append(t.rivals, rows[1:]...)
	}
	return t
}

func (t *table[T, P]) all() iter.Seq[P] {
	return func(yield func(P) bool) {
		for _, row := range slices.Concat(t.slots, t.rivals) {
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
