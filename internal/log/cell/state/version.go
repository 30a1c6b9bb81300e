package state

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
	snapshot *pebble.Snapshot // nil once the store has closed
	half     byte             // the first byte of its keys on disk
	filter   *filter
	kept     []*layer // the last ones flushed, newest first
	refs     atomic.Int64

	cache       sync.Map
	cachedBytes atomic.Int64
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
		_ = b.snapshot.Close() // it only unlinks the snapshot from a list
		b.store.bases.Done()
	}
}

func (b *base) disk() *pebble.Snapshot {
	if b.snapshot == nil {
		select {} // the node is stopping, and any answer would be a wrong one
	}
	return b.snapshot
}

func (b *base) get(s *sought) []byte {
	if !b.filter.mayHold(s) {
		return nil
	}
	for _, l := range b.kept {
		if c := l.find(s, newest); c != nil {
			return c.value()
		}
	}
	return b.read(s.key)
}

func (b *base) read(key []byte) []byte {
	if value, ok := b.cache.Load(string(key)); ok {
		return value.([]byte)
	}
	value, closer, err := b.disk().Get(diskKey(b.half, key))
	if err == nil {
		value = bytes.Clone(value)
		err = closer.Close()
	}
	if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		b.store.halt(err)
	}
	if b.cachedBytes.Add(int64(len(key)+len(value)+itemBytes)) > maxCachedBytes {
		b.cachedBytes.Store(0)
		b.cache.Clear()
	}
	b.cache.Store(string(key), value)
	return value
}

// Version is the state at one Point. It is a kv.Reader that never changes.
type Version struct {
	Point
	recent   *layer
	asOf     step
	flushing *layer // older changes on their way to disk, or nil
	base     *base
}

// Release ends the use of a Version.
func (v *Version) Release() { v.base.unref() }

// Get implements kv.Reader.
func (v *Version) Get(key []byte) []byte {
	s := seek(key)
	if c := v.recent.find(&s, v.asOf); c != nil {
		return c.value()
	}
	if c := v.flushing.find(&s, newest); c != nil {
		return c.value()
	}
	return v.base.get(&s)
}

// Scan implements kv.Reader.
func (v *Version) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	pairs := v.base.scan(from, to)
	if v.flushing != nil {
		pairs = v.flushing.over(newest, from, to, pairs)
	}
	return v.recent.over(v.asOf, from, to, pairs)
}

func (b *base) scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if b.filter.empty() || to != nil && bytes.Compare(from, to) >= 0 {
			return
		}
		if err := scanDisk(b.disk(), b.half, from, to, yield); err != nil {
			b.store.halt(err)
		}
	}
}

func scanDisk(disk pebble.Reader, half byte, from, to []byte, yield func(key, value []byte) bool) (err error) {
	bounds := &pebble.IterOptions{LowerBound: diskKey(half, from), UpperBound: []byte{half + 1}}
	if to != nil {
		bounds.UpperBound = diskKey(half, to)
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

func diskKey(half byte, key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), half), key...)
}
