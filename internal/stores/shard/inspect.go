package shard

// maxInspected bounds the files that one Inspect looks at. Each goes on from where the last ended.
const maxInspected = 1024

// Inspect notes as damaged the shards whose files were removed or cut short behind the store's back, or cannot be found.
// It reads no data, so that a health report can afford it.
func (s *Store) Inspect() {
	if !s.isLoaded() { // loading does the same
		return
	}
	hit := map[Key]place{}
	_ = s.view(func(t *txn) { // it has told Stop
		count := 0
		for seg := range t.segmentsIn(s.inspected.Load(), endOfSegments) {
			if count++; count > maxInspected {
				s.inspected.Store(seg.number)
				return
			}
			left, err := s.fileSize(seg.number)
			if exhausted(err) || left >= seg.size {
				continue
			}
			for key, p := range t.shardsIn(seg.number, seg.number+1) {
				if int64(p.offset)+int64(p.length) > left {
					hit[key] = p
				}
			}
		}
		s.inspected.Store(0)
	})
	for key, p := range hit {
		s.markDamaged(key, p)
	}
}

// fileSize asks twice before it fails, since the error costs a repair of the whole file.
func (s *Store) fileSize(number uint64) (int64, error) {
	if info, err := s.FS.Stat(s.path(number)); err == nil {
		return info.Size(), nil
	}
	reader := s.NewReader()
	defer reader.Close()
	return reader.size(number)
}
