package source

import (
	"hash/maphash"
	"io"
	"sync"
)

// readTwice is a file that can change with no trace in its stamps, even while it is read:
// by a write that began before the reading, or by one through a memory map.
// If a second reading, begun after the first, finds all as that did, then the file held just that between the two.
type readTwice struct {
	File
	seed maphash.Seed

	mu    sync.Mutex
	reads []stretch
	holes []hole
}

// stretch is what one read has brought.
type stretch struct {
	offset int64
	length int
	sum    uint64
}

// hole is a stretch that Data has passed over.
type hole struct{ start, end int64 }

func (f *readTwice) ReadAt(into []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(into, offset)
	if n > 0 {
		sum := maphash.Bytes(f.seed, into[:n])
		f.mu.Lock()
		defer f.mu.Unlock()
		f.reads = append(f.reads, stretch{offset, n, sum})
	}
	return n, err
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
	var buffer []byte
	for _, r := range f.reads {
		var hash maphash.Hash
		hash.SetSeed(f.seed)
		if len(buffer) < min(r.length, leastStartBytes) {
			buffer = make([]byte, min(r.length, leastStartBytes))
		}
		if _, err := io.CopyBuffer(&hash, io.NewSectionReader(f.File, r.offset, int64(r.length)), buffer); err != nil || hash.Sum64() != r.sum {
			return false
		}
	}
	for _, h := range f.holes {
		if start, _, err := f.File.Data(h.start, h.end); err != nil || start < h.end {
			return false
		}
	}
	return true
}
