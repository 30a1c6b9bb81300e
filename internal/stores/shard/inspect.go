package shard

import (
	"errors"
	"io/fs"
)

// maxInspected bounds the files that one Inspect looks at. Which ones is left to chance.
const maxInspected = 1024

// Inspect notes as damaged the shards whose files were removed or cut short behind the store's back.
// It reads no data, so that a health report can afford it.
func (s *Store) Inspect() {
	sizes := map[*segment]int64{}
	s.mu.RLock()
	for _, seg := range s.segments {
		if sizes[seg] = seg.size; len(sizes) == maxInspected {
			break
		}
	}
	s.mu.RUnlock()
	left := map[*segment]int64{}
	for seg, size := range sizes {
		if info, err := s.FS.Stat(s.path(seg.number)); errors.Is(err, fs.ErrNotExist) {
			left[seg] = 0
		} else if err == nil && info.Size() < size {
			left[seg] = info.Size()
		}
	}
	if len(left) == 0 {
		return
	}
	hit := map[Key]place{}
	s.mu.RLock()
	for key, p := range s.shards {
		end := int64(p.offset) + int64(p.length)
		if size, short := left[p.segment]; short && end > size && end <= sizes[p.segment] {
			hit[key] = p
		}
	}
	s.mu.RUnlock()
	for key, p := range hit {
		s.markDamaged(key, p)
	}
}
