package state

import (
	"bytes"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"
)

const (
	// treeDegree is small because each commit copies the nodes that it touches.
	treeDegree = 8
	// itemBytes is about what a key costs in memory besides its own bytes.
	itemBytes      = 96
	maxCachedBytes = 4 << 20
)

// overlay holds changes that are not on disk. A nil value is a deletion.
type overlay = btree.Map[string, []byte]

func newOverlay() *overlay { return btree.NewMap[string, []byte](treeDegree) }

// base is the disk as it was after one flush.
type base struct {
	store    *Store
	snapshot *pebble.Snapshot // nil once the store has closed
	half     byte             // the first byte of its keys on disk
	filter   *filter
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

func (b *base) get(key []byte) []byte {
	if !b.filter.mayHold(key) {
		return nil
	}
	if value, ok := b.cache.Load(borrowString(key)); ok {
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
	recent   *overlay
	flushing *overlay // older changes, on their way to disk
	base     *base
}

// Release ends the use of a Version.
func (v *Version) Release() { v.base.unref() }

// Get implements kv.Reader.
func (v *Version) Get(key []byte) []byte {
	if value, ok := v.recent.Get(borrowString(key)); ok {
		return value
	}
	if value, ok := v.flushing.Get(borrowString(key)); ok {
		return value
	}
	return v.base.get(key)
}

// Scan implements kv.Reader.
func (v *Version) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return layer(v.recent, from, to, layer(v.flushing, from, to, v.base.scan(from, to)))
}

func (b *base) scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		if len(*b.filter.levels.Load()) == 0 || to != nil && bytes.Compare(from, to) >= 0 {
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

// layer lays the changes to [from, to) over the pairs below.
func layer(changes *overlay, from, to []byte, below iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	if changes.Len() == 0 {
		return below
	}
	return func(yield func(key, value []byte) bool) {
		it := changes.Iter()
		more := it.Seek(borrowString(from))
		pass := func() bool {
			key, value := it.Key(), it.Value()
			more = it.Next()
			return value == nil || yield(borrowBytes(key), value)
		}
		for key, value := range below {
			shadowed := false
			for more && it.Key() <= string(key) {
				if shadowed = it.Key() == string(key); !pass() {
					return
				}
			}
			if !shadowed && !yield(key, value) {
				return
			}
		}
		for more && (to == nil || it.Key() < string(to)) {
			if !pass() {
				return
			}
		}
	}
}

func diskKey(half byte, key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), half), key...)
}

func borrowString(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }
func borrowBytes(s string) []byte  { return unsafe.Slice(unsafe.StringData(s), len(s)) }
