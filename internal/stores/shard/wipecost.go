package shard

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/formats/pack"
)

// A wipe costs what its requests to the disk cost, however many slots they hold. A night's dead chunks mostly lie close
// together, since the files of a few folders change, and the nodes of a tree die together. So writes that are close
// become one run, in which the bytes between them are written as they are. See journal/waiting-for-cleanup.md.

const (
	// requestBytes are copied in about the time that a disk takes for one more request in a queue that is in order.
	requestBytes = 24 << 10
	// runBytes is where a run takes no further write, and how many zeros are written at a time.
	runBytes = 256 << 10
)

// run is some writes, in order, and the bytes of the file that they span.
type run struct {
	start, end int64
	writes     []*Overwrite
}

func (w *Overwrite) end() int64 { return w.Offset + int64(len(w.Data)) + int64(w.Zeros) }

// runsOf joins the writes that are close. One that is longer than runBytes stays alone.
func runsOf(writes []*Overwrite) (runs []run) {
	byOffset := func(a, b *Overwrite) int { return cmp.Compare(a.Offset, b.Offset) }
	for _, w := range slices.SortedStableFunc(slices.Values(writes), byOffset) {
		last := len(runs) - 1
		if last < 0 || w.Offset > runs[last].end+requestBytes || max(w.end(), runs[last].end) > runs[last].start+runBytes {
			runs, last = append(runs, run{start: w.Offset}), last+1
		}
		runs[last].end, runs[last].writes = max(runs[last].end, w.end()), append(runs[last].writes, w)
	}
	return runs
}

// tooScattered reports whether a copy of a whole segment, which also gives the space back, takes little longer.
func (w wipe) tooScattered() bool {
	cost := int64(0)
	for _, r := range runsOf(w.writes) {
		cost += requestBytes + r.end - r.start
	}
	return 4*cost >= 3*max(w.segment.size, segmentBytes/4)
}

// writeRuns carries out the writes, and does not sync them.
func (s *Store) writeRuns(file vfs.File, writes []*Overwrite) error {
	runs := runsOf(writes)
	// The kernel must read a page to change a part of it, and each write would wait for that in turn.
	for _, r := range runs {
		_ = file.Prefetch(r.start, min(r.end-r.start, runBytes)) // the write reports any failure
	}
	buffer := pack.NewBuffer()
	defer buffer.Release()
	space := buffer.Take(runBytes)
	for _, r := range runs {
		if err := r.write(file, space); err != nil {
			return err
		}
		for _, w := range r.writes {
			s.compacted.Add(uint64(w.end() - w.Offset))
		}
	}
	return nil
}

// write uses space, of runBytes. It writes no live byte that it could not read.
func (r run) write(file vfs.File, space []byte) error {
	if len(r.writes) > 1 {
		span := space[:r.end-r.start]
		if n, err := file.ReadAt(span, r.start); err == nil && n == len(span) {
			for _, w := range r.writes {
				within := span[w.Offset-r.start : w.end()-r.start]
				clear(within[copy(within, w.Data):])
			}
			_, err := file.WriteAt(span, r.start)
			return err
		}
	}
	for _, w := range r.writes {
		if err := w.write(file, space); err != nil {
			return err
		}
	}
	return nil
}

func (w *Overwrite) write(file vfs.File, space []byte) error {
	for at, data := w.Offset, w.Data; at < w.end(); {
		part := space[:min(int64(len(space)), w.end()-at)]
		n := copy(part, data)
		clear(part[n:])
		if _, err := file.WriteAt(part, at); err != nil {
			return err
		}
		at, data = at+int64(len(part)), data[n:]
	}
	return nil
}

// tableBytes is about how much of a shard is read for its table.
func (p place) tableBytes() int64 {
	return min(int64(p.length), int64(pack.TableReadBytes(int(p.slots))))
}
