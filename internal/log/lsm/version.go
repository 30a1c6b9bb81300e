package lsm

import (
	"bytes"
	"errors"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// itemBytes is about what a cached key costs besides its own bytes.
	itemBytes      = 96
	maxCachedBytes = 4 << 20
)

// base is the disk as it was after one flush.
type base struct {
	store    *Store
	snapshot *pebble.Snapshot // nil before the store has files, and once it has closed
	space    byte             // the first byte of its keys on disk
	large    bool
	filter   *filter
	kept     []*layer // the last ones flushed, newest first
	refs     atomic.Int64

	cache       sync.Map
	cachedBytes atomic.Int64
	tables      sync.Map // of tableCopy, by prefix
}

func (b *base) tryRef() bool {
	for n := b.refs.Load(); n > 0; n = b.refs.Load() {
		if b.refs.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

func (b *base) unref() {
	if b.refs.Add(-1) == 0 {
		if b.snapshot != nil {
			_ = b.snapshot.Close() // it only unlinks the snapshot from a list
		}
		b.store.users.Done()
	}
}

// get reads the disk through the cursor, if there is one.
func (b *base) get(s *sought, through *Cursor) ([]byte, error) {
	if !b.filter.inRange(s) {
		return nil, nil
	}
	for _, l := range b.kept {
		if c := l.find(s, newest); c != nil {
			return c.value(), nil
		}
	}
	if through != nil && through.Dense {
		return b.read(s.key, through)
	}
	if !b.filter.passes(s) {
		return nil, nil
	}
	if b.store.config.Hashes && !b.large {
		return b.read(s.key, through)
	}
	if value, ok := b.cache.Load(string(s.key)); ok {
		return value.([]byte), nil
	}
	value, err := b.read(s.key, through)
	if err != nil {
		return nil, err
	}
	if b.cachedBytes.Add(int64(len(s.key)+len(value)+itemBytes)) > maxCachedBytes {
		b.cachedBytes.Store(0)
		b.cache.Clear()
	}
	b.cache.Store(string(s.key), value)
	return value, nil
}

func (b *base) read(key []byte, through *Cursor) (value []byte, err error) {
	if b.snapshot == nil {
		return nil, errClosed
	}
	switch {
	case through != nil:
		value, err = through.read(key)
	case b.filter == nil && b.store.config.Hashes: // Pebble's Get leaves out the Bloom filters of the last level
		once := Cursor{base: b}
		value, err = once.read(key)
		once.Close()
	default:
		value, err = b.readAnyway(key)
	}
	if err != nil {
		return nil, b.store.report(err)
	}
	return value, nil
}

func (b *base) readAnyway(key []byte) ([]byte, error) {
	value, closer, err := b.snapshot.Get(diskKey(b.space, key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	value = bytes.Clone(value)
	return value, closer.Close()
}

func (b *base) scan(from, to []byte, yield func(key, value []byte) bool) error {
	if b.filter.empty() || b.filter.lacksTable(from, to) || to != nil && bytes.Compare(from, to) >= 0 {
		return nil
	}
	if b.snapshot == nil {
		return errClosed
	}
	var err error
	if b.store.layout.isWholeTable(from, to) {
		err = b.scanTable(from, to, yield)
	} else {
		err = scanDisk(b.snapshot, b.space, from, to, yield)
	}
	if err != nil {
		return b.store.report(err)
	}
	return nil
}

func scanDisk(disk pebble.Reader, space byte, from, to []byte, yield func(key, value []byte) bool) (err error) {
	bounds := &pebble.IterOptions{LowerBound: diskKey(space, from), UpperBound: []byte{space + 1}}
	if to != nil {
		bounds.UpperBound = diskKey(space, to)
	}
	it, err := disk.NewIter(bounds)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if err != nil || !yield(it.Key()[1:], value) {
			return err
		}
	}
	return nil
}

// Version is the state at one Point. It is a rsm.Reader that never changes.
type Version struct {
	Point
	recent   *layer
	asOf     step
	flushing *layer // older changes on their way to disk, or nil
	base     *base
}

// Release ends the use of a Version.
func (v *Version) Release() { v.base.unref() }

// Find is Get for a caller that can take an error.
func (v *Version) Find(key []byte) ([]byte, error) { return v.find(key, nil) }

func (v *Version) find(key []byte, through *Cursor) ([]byte, error) {
	s := v.recent.layout.seek(key)
	if c := v.recent.find(&s, v.asOf); c != nil {
		return c.value(), nil
	}
	if c := v.flushing.find(&s, newest); c != nil {
		return c.value(), nil
	}
	return v.base.get(&s, through)
}

// Each is Scan for a caller that can take an error. It ends when visit returns false.
func (v *Version) Each(from, to []byte, visit func(key, value []byte) bool) (err error) {
	pairs := func(yield func(key, value []byte) bool) { err = v.base.scan(from, to, yield) }
	if v.flushing != nil {
		pairs = v.flushing.over(newest, from, to, pairs)
	}
	// After an error the layers go on alone, and would leave out what the disk has.
	v.recent.over(v.asOf, from, to, pairs)(func(key, value []byte) bool { return err == nil && visit(key, value) })
	return err
}

// Get implements rsm.Reader. If the disk cannot answer, it fails the store and never returns.
func (v *Version) Get(key []byte) []byte {
	value, err := v.Find(key)
	if err != nil {
		v.base.store.halt(err)
	}
	return value
}

// Scan implements rsm.Reader, and fails as Get does.
func (v *Version) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if err := v.Each(from, to, yield); err != nil {
			v.base.store.halt(err)
		}
	}
}
