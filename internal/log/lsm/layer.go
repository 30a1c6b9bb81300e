package lsm

import (
	"slices"
	"sync/atomic"
)

// step counts a layer's changes, so it also names the layer's state just after one.
type step uint32

// newest is the state of a layer that is full.
const newest = ^step(0)

// layer is a run of changes, by table. It holds next to no pointers, so the garbage collector
// does not walk it. One goroutine adds to it while any number read it, each as of its own step.
type layer struct {
	layout *layout
	tables byPrefix[table]

	// The writer's own, and fixed once the layer is full.
	last  step
	bytes int
}

// table returns nil if there is none, as in a nil layer.
func (l *layer) table(prefix uint16) *table {
	if l == nil {
		return nil
	}
	return l.tables.get(prefix)
}

// find returns the key's last change up to asOf, or nil.
func (l *layer) find(s *sought, asOf step) change {
	if t := l.table(s.prefix); t != nil {
		return t.find(s, asOf)
	}
	return nil
}

// add appends a change; flags is zero or traceless.
func (l *layer) add(s *sought, value []byte, flags uint32) {
	t := l.tables.get(s.prefix)
	if t == nil {
		t = newTable(l.layout.use(s.prefix))
		l.tables.put(s.prefix, t)
	}
	l.last++
	size := changeBytes + len(s.key) + len(value)
	l.bytes, t.bytes, t.changes = l.bytes+size, t.bytes+size, t.changes+1
	t.add(s, value, l.last, flags)
}

// absorb adds each key's last change in a table of a full layer.
func (l *layer) absorb(full *table) {
	for _, r := range full.sorted(newest) {
		c := full.at(r)
		s := l.layout.seek(c.key())
		l.add(&s, c.value(), 0)
	}
}

// forLookups returns a layer with what lookups need of some full ones, oldest first.
// Of a single one it shares the tables that hold little else.
func forLookups(full ...*layer) *layer {
	l := &layer{layout: full[0].layout}
	for _, from := range full {
		tables := from.tables.all()
		for i, t := range tables.items {
			switch {
			case t.use.ScanOnly:
			case len(full) == 1 && 2*len(t.sorted(newest)) > t.changes:
				l.tables.put(tables.prefixes[i], t)
				l.bytes += t.bytes
			default:
				l.absorb(t)
			}
		}
	}
	return l
}

// byPrefix holds something for each table. One goroutine puts while any may get.
type byPrefix[T any] struct{ list atomic.Pointer[prefixList[T]] }

// prefixList is in key order. It is replaced, never changed.
type prefixList[T any] struct {
	prefixes []uint16
	items    []*T
}

func (b *byPrefix[T]) all() prefixList[T] {
	if list := b.list.Load(); list != nil {
		return *list
	}
	return prefixList[T]{}
}

func (b *byPrefix[T]) get(prefix uint16) *T {
	if list := b.list.Load(); list != nil {
		if at := slices.Index(list.prefixes, prefix); at >= 0 {
			return list.items[at]
		}
	}
	return nil
}

func (b *byPrefix[T]) put(prefix uint16, item *T) {
	old := b.all()
	at, _ := slices.BinarySearch(old.prefixes, prefix)
	b.list.Store(&prefixList[T]{slices.Insert(slices.Clone(old.prefixes), at, prefix), slices.Insert(slices.Clone(old.items), at, item)})
}
