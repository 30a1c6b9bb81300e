package lsm

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Stage is a whole new state, built beside the present one in the other key
// space. A store has one at a time: making another abandons the last.
type Stage struct {
	store  *Store
	space  byte
	filter *filter
}

// Stage starts an empty state.
func (s *Store) Stage() (*Stage, error) {
	space := otherSpace(s.current.Load().base.space)
	if err := s.empty(s.db, space); err != nil {
		return nil, fmt.Errorf("clear room for a snapshot: %w", err)
	}
	return &Stage{store: s, space: space, filter: newFilter(s.layout, 0)}, nil
}

// empty deletes a space's keys, if it has any. Every table that is flushed over a deletion has to be compacted.
func (s *Store) empty(with pebble.Writer, space byte) error {
	found := false
	if err := scanDisk(s.db, space, nil, nil, func(_, _ []byte) bool { found = true; return false }); err != nil || !found {
		return err
	}
	return with.DeleteRange([]byte{space}, []byte{space + 1}, pebble.NoSync)
}

// Put adds keys, and as many values.
func (st *Stage) Put(keys, values [][]byte) error {
	batch := st.store.db.NewBatch()
	for i, key := range keys {
		st.filter.add(key)
		if err := batch.Set(diskKey(st.space, key), values[i], nil); err != nil {
			return fmt.Errorf("store a snapshot: %w", err)
		}
	}
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}

// Install durably replaces the state with the stage. Versions in use stay as they were.
func (st *Stage) Install(at Point) error {
	s, old := st.store, otherSpace(st.space)
	if !s.lockDisk() {
		return s.whyEnded()
	}
	batch := s.db.NewBatch()
	if err := errors.Join(s.empty(batch, old), s.save(batch, st.space, at)); err != nil {
		s.fail(s.report(err))
		return s.Err()
	}
	s.logBytes, s.commits = 0, 0
	s.rebase(st.space, st.filter, nil, func(v *Version) { v.Point, v.recent, v.asOf = at, s.newLayer(), 0 })
	s.durable.Store(at.Index)
	s.unlockDisk()
	return nil
}

// save makes the batch and its point durable, together and after all earlier writes.
func (s *Store) save(batch *pebble.Batch, space byte, at Point) error {
	if err := batch.Set([]byte(s.config.Format.PointKey), s.config.Format.Encode(space, at), nil); err != nil {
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
