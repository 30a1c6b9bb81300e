package lsm

import "sync"

const (
	logPerFlush     = 4       // a flush is due after this many times FlushBytes of log
	patientFlushes  = 2       // so many may be due before a busy writer starts one
	commitsPerFlush = 1 << 14 // keeps a quiet node small
)

// Writer is a rsm.Writer whose changes become visible together.
type Writer struct{ Version }

// Begin starts a change. One goroutine at a time calls Begin, Commit, Install and the flush methods.
func (s *Store) Begin() *Writer { return &Writer{*s.Acquire()} }

// Set implements rsm.Writer.
func (w *Writer) Set(key, value []byte) {
	s := w.recent.layout.seek(key)
	w.recent.add(&s, value, 0)
	w.asOf = w.recent.last
}

// Delete implements rsm.Writer. A key that never reached the disk leaves no trace there.
func (w *Writer) Delete(key []byte) {
	s, flags := w.recent.layout.seek(key), uint32(0)
	if w.flushing.find(&s, newest) == nil && !w.base.filter.mayHold(&s) {
		flags = traceless
	}
	w.recent.add(&s, nil, flags)
	w.asOf = w.recent.last
}

// DeleteStored is Delete for a key that the disk is likely to have, and does not ask the filter.
func (w *Writer) DeleteStored(key []byte) {
	s := w.recent.layout.seek(key)
	w.recent.add(&s, nil, 0)
	w.asOf = w.recent.last
}

// Publish makes the changes the state at w.Point, and leaves flushing to Save.
func (w *Writer) Publish() {
	w.Release()
	w.base.store.publish(func(v *Version) { v.Point, v.asOf = w.Point, w.asOf })
}

// Commit is Publish for changes that a log holds too. logBytes is how much of it they stand
// for, which bounds the replay after a restart. It flushes now and then, and waits if the disk is far behind.
func (w *Writer) Commit(logBytes int) {
	s := w.base.store
	w.Publish()
	s.logBytes, s.commits = s.logBytes+logBytes, s.commits+1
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

// FlushDue reports whether the writer should call Flush when it is next idle. Otherwise Commit flushes a little later.
func (s *Store) FlushDue() bool { return s.overdue() > 0 }

// Flush starts to write the changes to disk, unless the last ones are still being written.
func (s *Store) Flush() {
	select {
	case s.disk <- struct{}{}:
		s.startFlush()
	default:
	}
}

// Unflushed is how many changes have been published since the last flush began.
func (s *Store) Unflushed() int { return int(s.current.Load().asOf) }

// Save writes all that is published to disk, and may be tried again if it fails. Any goroutine
// may call it: it takes writer, the owner's lock from Begin to Publish, for a moment.
func (s *Store) Save(writer sync.Locker) error {
	return s.SaveWith(func(freeze func()) {
		writer.Lock()
		defer writer.Unlock()
		if s.Unflushed() > 0 {
			freeze()
		}
	})
}

// SaveWith is Save for an owner with more to do. If there is anything to save, be it only the Point, prepare
// calls freeze under the writer's lock. What it has frozen reaches the disk once it returns.
func (s *Store) SaveWith(prepare func(freeze func())) error {
	if !s.lockDisk() {
		return s.whyEnded()
	}
	defer s.unlockDisk()
	if err := s.flush(); err != nil {
		return err
	}
	prepare(s.freeze)
	return s.flush()
}
