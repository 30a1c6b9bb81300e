package index

import (
	"encoding/binary"
	"iter"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// op is what a row asks of its owner. No value may change.
type op uint32

const (
	opLookup  op = 1 // ID
	opAdd     op = 2 // ID, ref: put if absent, else remember as a loser
	opReplace op = 3 // ID, ref, stale ref: for a hub, as opAdd, but beats the stale ref
	opPrefer  op = 4 // ID, ref: wins if the entry has it
	opDrop    op = 5 // ID, ref
	opNudge   op = 6 // ID, time (8), bits (1): the owner of ID has missed changes since then
	opRecord  op = 7 // ID, ref, result (2): an offer has won, or is a second copy
	opCopied  op = 8 // ID, ref: as opAdd, of a pack from the other site. Format level 4
)

const (
	idBytes     = len(vault.ChunkID{})
	pairBytes   = idBytes + vault.RefSize
	answerBytes = 1 + vault.RefSize + 2
	// maxRows bounds one request.
	maxRows = 32 << 10
)

// rowBytes returns 0 for an unknown op.
func (o op) rowBytes() int {
	switch o {
	case opLookup:
		return idBytes
	case opAdd, opPrefer, opDrop, opCopied:
		return pairBytes
	case opReplace:
		return pairBytes + vault.RefSize
	case opNudge:
		return idBytes + 9
	case opRecord:
		return pairBytes + 2
	}
	return 0
}

// each yields the whole rows, with their numbers.
func (o op) each(rows []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		size := o.rowBytes()
		for i := range len(rows) / size {
			if !yield(i, rows[i*size:][:size]) {
				return
			}
		}
	}
}

// opOf checks a request.
func opOf(request *Rows) (op, error) {
	o := op(request.Op)
	if size := o.rowBytes(); size == 0 || len(request.Rows)%size != 0 || len(request.Rows) > maxRows*size {
		return 0, vault.Errorf(vault.Invalid, "index operation %d cannot have %d bytes of rows", o, len(request.Rows))
	}
	return o, nil
}

// status is the first byte of an answer.
type status = byte

const (
	unreached status = iota
	unsure           // the owner is still refilling, or the ref has only been offered
	sure
)

// answers holds a status, a ref and a count of winning slots for each row.
type answers []byte

func newAnswers(rows int) answers { return make(answers, rows*answerBytes) }

func (a answers) at(row int) answers    { return a[row*answerBytes:][:answerBytes] }
func (a answers) status(row int) status { return a[row*answerBytes] }
func (a answers) ref(row int) vault.Ref { return refAt(a[row*answerBytes+1:]) }

func (a answers) winningSlots(row int) uint16 {
	return binary.BigEndian.Uint16(a.at(row)[1+vault.RefSize:])
}

func (a answers) set(row int, s status, ref vault.Ref, winningSlots uint16) {
	binary.BigEndian.AppendUint16(ref.Append(append(a.at(row)[:0], s)), winningSlots)
}

func (a answers) refs() []vault.Ref {
	refs := make([]vault.Ref, len(a)/answerBytes)
	for i := range refs {
		refs[i] = a.ref(i)
	}
	return refs
}

// refAt reads the ref that raw starts with. A malformed one reads as none.
func refAt(raw []byte) vault.Ref {
	ref, _ := vault.ParseRef(raw[:vault.RefSize])
	return ref
}

func encodeRows(ids []vault.ChunkID, columns ...[]vault.Ref) []byte {
	rows := make([]byte, 0, len(ids)*(idBytes+len(columns)*vault.RefSize))
	for i := range ids {
		rows = append(rows, ids[i][:]...)
		for _, refs := range columns {
			rows = refs[i].Append(rows)
		}
	}
	return rows
}

func (a answers) allReached() bool {
	for i := range len(a) / answerBytes {
		if a.status(i) == unreached {
			return false
		}
	}
	return true
}

func (s *Service) certainty() status {
	if s.gaps.wholeUntil() != whole {
		return unsure
	}
	return sure
}

// acknowledge answers for the rows that this node owns, without reading their entries.
func (s *Service) acknowledge(o op, rows []byte) answers {
	l, out, certainty := s.layout(), newAnswers(len(rows)/o.rowBytes()), s.certainty()
	for i, row := range o.each(rows) {
		if l.owned[partitionOf(row)] {
			out.at(i)[0] = certainty
		}
	}
	return out
}

// apply runs rows on this node's store. Rows that it does not own stay unreached.
func (s *Service) apply(o op, rows []byte) answers { return s.applyAs(o, rows, manner{}) }

// manner is what a caller knows of some rows.
type manner struct {
	dense bool // they name many of the entries from their first to their last
	old   bool // they are copies of entries that may have been erased long ago
}

func (s *Service) applyAs(o op, rows []byte, as manner) answers {
	s.followLevel()
	if o == opCopied {
		if s.handedOver.Load() {
			return s.acknowledge(o, rows)
		}
		o = opAdd
	}
	if (o == opAdd || o == opRecord) && s.drops.holdsAny(o, rows) { // the slot has been stored again
		s.applyDrops()
	}
	if o == opNudge {
		return s.takeNudges(rows)
	}
	size, l := o.rowBytes(), s.layout()
	out, certainty := newAnswers(len(rows)/size), s.certainty()
	touched := refset.Set{}
	if as.dense && o == opDrop { // applyDrops has noted them all at once
		touched = nil
	}
	ordered := o.each(rows)
	mostlyStored := o == opDrop || o == opAdd // other rows are mostly of new chunks, for which the disk is not read
	if mostlyStored {
		ordered = o.inKeyOrder(rows)
	}
	run := func(t txn) error {
		if mostlyStored {
			t.cursor = t.version.Cursor()
			t.cursor.Dense = as.dense
			defer t.cursor.Close()
		}
		for i, row := range ordered {
			if !l.owned[partitionOf(row)] || out.status(i) != unreached {
				continue
			}
			id := (*vault.ChunkID)(row)
			old, err := t.get(id)
			if err != nil {
				return err
			}
			e := old
			switch {
			case t.writer != nil:
				e = o.change(old, row, touched)
				t.set(id, old, e)
			case o == opLookup:
				e = s.drops.leaveOut(e)
			case o == opAdd && !e.isOnly(refAt(row[idBytes:])):
				continue // it is left for the writer
			}
			out.set(i, certainty, e.winner, e.winningSlots)
		}
		return nil
	}
	if !as.dense {
		s.store.prefetch(rows, size)
	}
	// After an error the rest of the rows stay unreached, which is all that a caller can use.
	if o == opLookup {
		_ = s.store.view(run)
		return out
	}
	// Unless the node began empty, a refill mostly brings what is here already, and must not hold up the records of new packs.
	if o == opAdd && !s.handedOver.Load() {
		_ = s.store.view(run)
	}
	buffered, _ := s.store.update(func(t txn) error {
		defer s.recent.note(touched, o != opDrop)
		t.nameless = as.old
		return run(t)
	})
	if buffered >= flushEntries {
		s.brimming.Ring()
	}
	return out
}

// change returns what a row makes of an entry, and adds a ref that comes or goes to touched, unless that is nil.
func (o op) change(e entry, row []byte, touched refset.Set) entry {
	ref := refAt(row[idBytes:])
	had := e.has(ref)
	switch {
	case ref.IsZero():
		return e
	case o == opDrop:
		e = e.without(ref)
	case o == opAdd, o == opRecord && resultOf(row) == lostRace:
		e = e.with(ref)
	case o == opRecord && resultOf(row) != rivalWon:
		e = e.ledBy(ref)
		e.winningSlots = resultOf(row)
	case had:
		e = e.ledBy(ref)
	}
	if had != e.has(ref) && touched != nil {
		touched.Add(ref)
	}
	return e
}

// prefetch has the disk read the entries of rows side by side, and not one by one under the writer's lock.
func (s *store) prefetch(rows []byte, rowBytes int) {
	if db := s.db.Load(); db != nil {
		db.Prefetch(func(yield func([]byte) bool) {
			for len(rows) > 0 && yield(rows[:idBytes]) {
				rows = rows[rowBytes:]
			}
		})
	}
}
