package shard

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lockvault/lockvault/internal/formats/pack"
)

// A wipe costs what its pages cost, however many slots they hold. A night's dead chunks mostly lie side by side, since
// the files of a few folders change, and the nodes of a tree die together. See journal/waiting-for-cleanup.md.

const (
	pageBytes = 4 << 10
	// requestBytes are copied in about the time that a disk takes for one more request in a queue that is in order.
	requestBytes = 16 << 10
)

// pagesOf returns, in order, the runs of pages that some writes touch. It joins those that are up to gap bytes apart.
func pagesOf(writes []*Overwrite, gap int) (runs []pack.Range) {
	byOffset := func(a, b *Overwrite) int { return cmp.Compare(a.Offset, b.Offset) }
	for _, w := range slices.SortedFunc(slices.Values(writes), byOffset) {
		first := int(w.Offset) / pageBytes
		end := (int(w.Offset) + len(w.Data) + int(w.Zeros) + pageBytes - 1) / pageBytes
		runs = pack.Extend(runs, pack.Range{At: first * pageBytes, Length: (end - first) * pageBytes}, gap)
	}
	return runs
}

// tooScattered reports whether a copy of a whole segment, which also gives the space back, takes no longer.
func (w wipe) tooScattered() bool {
	cost := int64(0)
	for _, run := range pagesOf(w.writes, 0) {
		cost += int64(requestBytes + run.Length)
	}
	return cost >= max(w.segment.size, segmentBytes)
}

// expectPages starts the disk on the pages that some writes touch. The kernel must read a page to change a part of it,
// and each write would wait for that in turn. The writes report any failure.
func expectPages(file vfs.File, writes []*Overwrite) {
	for _, run := range pagesOf(writes, requestBytes) {
		_ = file.Prefetch(int64(run.At), int64(run.Length))
	}
}

// tableBytes is about how much of a shard is read for its table.
func (p place) tableBytes() int64 {
	return min(int64(p.length), int64(pack.TableReadBytes(int(p.slots))))
}
