package source

import (
	"cmp"
	"context"
	"hash/maphash"
	"io"
	"slices"
	"sync"
)

// Readings remembers what has been read of something that can change with no other trace.
// If a second reading, begun after the first, finds all as that did, then it held just that between the two.
type Readings struct {
	ctx  context.Context
	from io.ReaderAt
	seed maphash.Seed

	mu    sync.Mutex // guards reads
	reads []stretch
}

// stretch is what one read has brought.
type stretch struct {
	offset int64
	length int
	sum    uint64
}

// NewReadings takes a context whose end cuts the second reading short.
func NewReadings(ctx context.Context, from io.ReaderAt) *Readings {
	return &Readings{ctx: ctx, from: from, seed: maphash.MakeSeed()}
}

// ReadAt is a part of the first reading. It is safe for concurrent use.
func (r *Readings) ReadAt(into []byte, offset int64) (int, error) {
	n, err := r.from.ReadAt(into, offset)
	r.note(into[:n], offset)
	Pulse(r.ctx)
	return n, err
}

func (r *Readings) note(data []byte, offset int64) {
	if len(data) == 0 {
		return
	}
	sum := maphash.Bytes(r.seed, data)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(r.reads, stretch{offset, len(data), sum})
}

// Hold follows the last read. It reads all again, and reports whether that brings the same bytes.
func (r *Readings) Hold() bool {
	slices.SortFunc(r.reads, func(a, b stretch) int { return cmp.Compare(a.offset, b.offset) })
	var buffer []byte
	for _, read := range r.reads {
		var hash maphash.Hash
		hash.SetSeed(r.seed)
		if len(buffer) < min(read.length, leastStartBytes) {
			buffer = make([]byte, min(read.length, leastStartBytes))
		}
		_, err := io.CopyBuffer(&hash, io.NewSectionReader(r.from, read.offset, int64(read.length)), buffer)
		if err != nil || hash.Sum64() != read.sum || r.ctx.Err() != nil {
			return false
		}
		Pulse(r.ctx)
	}
	return true
}

// readTwice is a file that can change with no trace in its stamps, even while it is read:
// by a write that began before the reading, or by one through a memory map.
type readTwice struct {
	File
	readings *Readings

	mu    sync.Mutex // guards holes
	holes []hole
}

// hole is a stretch that Data has passed over.
type hole struct{ start, end int64 }

func newReadTwice(ctx context.Context, file File) *readTwice {
	return &readTwice{File: file, readings: NewReadings(ctx, file)}
}

func (f *readTwice) ReadAt(into []byte, offset int64) (int, error) {
	return f.readings.ReadAt(into, offset)
}

func (f *readTwice) Data(offset, size int64) (start, end int64, err error) {
	if start, end, err = f.File.Data(offset, size); err == nil && start > offset {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.holes = append(f.holes, hole{offset, start})
	}
	return start, end, err
}

func (f *readTwice) Held() bool {
	if !f.readings.Hold() {
		return false
	}
	for _, h := range f.holes {
		if start, _, err := f.File.Data(h.start, h.end); err != nil || start < h.end {
			return false
		}
	}
	return true
}
