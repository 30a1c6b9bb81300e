package pack

import (
	"io"
	"sync"

	"github.com/lockvault/lockvault/internal/formats/refset"
)

const (
	// windowBytes is the most that is read at once for scattered pieces.
	windowBytes = 256 << 10
	// gapBytes is the most that is read between two pieces to save a read.
	gapBytes = 32 << 10
	// firstBytes is read in the hope that it holds the table, or all of a small shard.
	firstBytes = 16 << 10
)

// window reads a stored shard, joining small reads that lie close together.
type window struct {
	from   *io.SectionReader
	at     int
	filled int
	buffer [windowBytes]byte
}

var windows = sync.Pool{New: func() any { return new(window) }}

// read fills dst, with zeros where the disk gives nothing: checksums judge the outcome.
// It reads on as far as until, which is within windowBytes, for the next reads.
func (w *window) read(dst []byte, at, until int) {
	if !w.holds(at, at+len(dst)) {
		if until <= at+len(dst) {
			n, _ := w.from.ReadAt(dst, int64(at))
			clear(dst[n:])
			return
		}
		w.at = at
		w.filled, _ = w.from.ReadAt(w.buffer[:until-at], int64(at))
	}
	clear(dst[copy(dst, w.buffer[at-w.at:w.filled]):])
}

func (w *window) holds(from, to int) bool { return from >= w.at && to <= w.at+w.filled }

// TableReadBytes is about how much of a stored shard with so many slots is read for its table.
func TableReadBytes(slots int) int {
	const usualRunBytes = 1 << 10
	return max(firstBytes, headerBytes+usualRunBytes+slots*Narrow.entryBytes())
}

func (w *window) table() (*Shard, int, error) {
	var head [headerBytes]byte
	w.read(head[:], 0, firstBytes)
	length, err := tableLength(head[:])
	if err != nil {
		return nil, 0, err
	}
	raw := make([]byte, length)
	w.read(raw, 0, 0)
	s, err := ParseTable(raw)
	return s, length, err
}

// Select reads from a stored shard a smaller one, with those of the wanted slots that it has.
// With idsOnly it is a table alone. Slots whose pieces fail their checksums are left out, and
// rotten says so.
func Select(into *Buffer, from *io.SectionReader, want refset.Slots, idsOnly bool) (raw []byte, rotten bool, err error) {
	w := windows.Get().(*window)
	defer windows.Put(w)
	w.from, w.at, w.filled = from, 0, 0
	s, start, err := w.table()
	if err != nil {
		return nil, false, err
	}
	keep := refset.Slots(nil).Or(want).And(s.unwiped())
	for {
		d, err := s.copyOut(into, w, start, keep, idsOnly)
		if err != nil {
			return nil, false, err
		}
		var bad refset.Slots
		if !idsOnly {
			bad = d.rotten(s.Geometry, keep)
		}
		if bad == nil {
			return d.finish(), rotten, nil
		}
		keep, rotten = keep.AndNot(bad), true
	}
}

// copyOut copies the kept slots' entries and, in runs, their pieces.
func (s *Shard) copyOut(into *Buffer, w *window, start int, keep refset.Slots, idsOnly bool) (draft, error) {
	type run struct{ at, length int }
	var runs []run
	i, at, total := 0, start, 0
	for slot := range s.Slots.All() {
		_, size := s.entry(i)
		if keep.Has(slot) && !idsOnly {
			if last := len(runs) - 1; last >= 0 && runs[last].at+runs[last].length == at {
				runs[last].length += size
			} else {
				runs = append(runs, run{at, size})
			}
			total += size
		}
		i, at = i+1, at+size
	}
	if int64(at) != w.from.Size() {
		return draft{}, damaged("its length is not what its table says")
	}
	d := s.Geometry.newDraft(into, s.Pack, s.Index, keep, total)
	entries, pieces := d.entries, d.pieces
	i = 0
	for slot := range s.Slots.All() {
		if keep.Has(slot) {
			entries = entries[copy(entries, s.Geometry.entryAt(s.entries, i)):]
		}
		i++
	}
	for i, r := range runs {
		until := r.at + r.length
		if !w.holds(r.at, until) {
			for _, next := range runs[i+1:] {
				if next.at-until > gapBytes || next.at+next.length-r.at > windowBytes {
					break
				}
				until = next.at + next.length
			}
		}
		w.read(pieces[:r.length], r.at, until)
		pieces = pieces[r.length:]
	}
	return d, nil
}

func (d draft) rotten(g Geometry, slots refset.Slots) (bad refset.Slots) {
	i, rest := 0, d.pieces
	for slot := range slots.All() {
		e := g.entryAt(d.entries, i)
		size := g.pieceBytes(e.chunkBytes())
		if !e.vouchesFor(rest[:size]) {
			bad = bad.With(slot)
		}
		i, rest = i+1, rest[size:]
	}
	return bad
}
