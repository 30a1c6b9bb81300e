package state

// Writer is a kv.Writer whose changes become visible together.
type Writer struct{ Version }

// Begin starts a change. One goroutine at a time calls Begin, Commit, Install and the flush methods.
func (s *Store) Begin() *Writer { return &Writer{*s.Acquire()} }

// Set implements kv.Writer.
func (w *Writer) Set(key, value []byte) {
	s := seek(key)
	w.recent.add(&s, value, 0)
	w.asOf = w.recent.last
}

// Delete implements kv.Writer. A key that never reached the disk leaves no trace there.
func (w *Writer) Delete(key []byte) {
	s, flags := seek(key), uint32(0)
	if w.flushing.find(&s, newest) == nil && !w.base.filter.mayHold(&s) {
		flags = traceless
	}
	w.recent.add(&s, nil, flags)
	w.asOf = w.recent.last
}

// Commit publishes the changes as the state at w.Point. logBytes is how much log they
// stand for, which bounds the replay after a restart. It waits if the disk is far behind.
func (w *Writer) Commit(logBytes int) {
	s := w.base.store
	w.Release()
	s.logBytes, s.commits = s.logBytes+logBytes, s.commits+1
	s.publish(func(v *Version) { v.Point, v.asOf = w.Point, w.asOf })
	switch overdue := s.overdue(); {
	case overdue > patientFlushes:
		if s.lockDisk() {
			s.startFlush()
		}
	case overdue == patientFlushes || s.commits > commitsPerFlush:
		s.Flush()
	}
}

// overdue is how many flushes' worth of changes, or of log, is only in memory.
func (s *Store) overdue() int {
	return max(s.current.Load().recent.bytes/s.config.FlushBytes, s.logBytes/(logPerFlush*s.config.FlushBytes))
}

// FlushDue reports whether the writer should call Flush at its next lull. Without one, Commit flushes a little later.
func (s *Store) FlushDue() bool { return s.overdue() > 0 }

// Flush starts to write the changes to disk, unless the last ones are still being written.
func (s *Store) Flush() {
	select {
	case s.disk <- struct{}{}:
		s.startFlush()
	default:
	}
}
