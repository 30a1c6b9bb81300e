package state

// Writer is a kv.Writer whose changes become visible together.
type Writer struct{ Version }

// Begin starts a change. One goroutine at a time calls Begin, Commit and Install.
func (s *Store) Begin() *Writer { return &Writer{*s.Acquire()} }

// Set implements kv.Writer.
func (w *Writer) Set(key, value []byte) {
	w.recent.add(key, value, hashOf(key), 0)
	w.asOf = w.recent.last
}

// Delete implements kv.Writer. A key that never reached the disk leaves no trace there.
func (w *Writer) Delete(key []byte) {
	hash, flags := hashOf(key), uint32(0)
	if w.flushing.find(key, hash, newest) == 0 && !w.base.filter.mayHold(key, hash) {
		flags = traceless
	}
	w.recent.add(key, nil, hash, flags)
	w.asOf = w.recent.last
}

// Commit publishes the changes as the state at w.Point. logBytes is how much log they
// stand for, which bounds the replay after a restart. It waits if the disk is far behind.
func (w *Writer) Commit(logBytes int) {
	s := w.base.store
	w.Release()
	s.logBytes, s.commits = s.logBytes+logBytes, s.commits+1
	s.publish(func(v *Version) { v.Point, v.asOf = w.Point, w.asOf })
	switch overdue := max(w.recent.bytes/s.config.FlushBytes, s.logBytes/(logPerFlush*s.config.FlushBytes)); {
	case overdue > 1:
		if s.lockDisk() {
			s.startFlush()
		}
	case overdue == 1 || s.commits > commitsPerFlush:
		select {
		case s.disk <- struct{}{}:
			s.startFlush()
		default:
		}
	}
}
