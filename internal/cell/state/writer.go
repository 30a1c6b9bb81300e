package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// Writer is a kv.Writer whose changes become visible together.
type Writer struct{ Version }

// Begin starts a change. One goroutine at a time calls Begin, Commit and Install.
func (s *Store) Begin() *Writer {
	w := &Writer{*s.Acquire()}
	w.recent = s.recent
	return w
}

// Set implements kv.Writer.
func (w *Writer) Set(key, value []byte) {
	s := w.base.store
	s.recentBytes += len(value)
	if old, replaced := w.recent.Set(string(key), value); replaced {
		s.recentBytes -= len(old)
	} else {
		s.recentBytes += len(key) + itemBytes
	}
}

// Delete implements kv.Writer. A key that never reached the disk leaves no trace.
func (w *Writer) Delete(key []byte) {
	if _, older := w.flushing.Get(borrowString(key)); older || w.base.filter.mayHold(key) {
		w.Set(key, nil)
	} else if old, found := w.recent.Delete(borrowString(key)); found {
		w.base.store.recentBytes -= len(key) + len(old) + itemBytes
	}
}

// Commit publishes the changes as the state at w.Point. logBytes is how much log they
// stand for, which bounds the replay after a restart. It waits if the disk is far behind.
func (w *Writer) Commit(logBytes int) {
	s := w.base.store
	w.Release()
	s.logBytes += logBytes
	recent := s.recent.Copy()
	s.publish(func(v *Version) { v.Point, v.recent = w.Point, recent })
	switch overdue := max(s.recentBytes/s.config.FlushBytes, s.logBytes/(logPerFlush*s.config.FlushBytes)); {
	case overdue > 1:
		if s.lockDisk() {
			s.startFlush()
		}
	case overdue == 1:
		select {
		case s.disk <- struct{}{}:
			s.startFlush()
		default:
		}
	}
}

// lockDisk waits for the running flush, and reports false if the store has failed.
func (s *Store) lockDisk() bool {
	select {
	case s.disk <- struct{}{}:
		return true
	case <-s.failed.Done():
		return false
	}
}

// startFlush takes over the disk lock. After a failure it is never released.
func (s *Store) startFlush() {
	s.recent, s.recentBytes, s.logBytes = newOverlay(), 0, 0
	v := s.publish(func(v *Version) { v.flushing, v.recent = v.recent, newOverlay() })
	go func() {
		if err := s.flush(v); err != nil {
			s.fail(err)
			return
		}
		s.rebase(v.base.half, v.base.filter, func(v *Version) { v.flushing = newOverlay() })
		s.durable.Store(v.Index)
		<-s.disk
	}()
}

func (s *Store) flush(v *Version) (err error) {
	batch := s.db.NewBatch()
	key := []byte{v.base.half}
	v.flushing.Scan(func(name string, value []byte) bool {
		if key = append(key[:1], name...); value == nil {
			err = batch.Delete(key, nil)
		} else {
			v.base.filter.add(key[1:])
			err = batch.Set(key, value, nil)
		}
		return err == nil
	})
	if err != nil {
		return err
	}
	return s.save(batch, v.base.half, v.Point)
}

// save makes the batch and its point durable, together.
func (s *Store) save(batch *pebble.Batch, half byte, at Point) error {
	if err := batch.Set([]byte(pointKey), encodePoint(half, at), nil); err != nil {
		return err
	}
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return err
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-s.failed.Done():
		return s.Err()
	}
}
