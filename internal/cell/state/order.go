package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// keptOrders lets readers of a few different versions each reuse their sorting.
const keptOrders = 4

// table is a layer's keys that share their first two bytes. They are put in order only
// when something scans them, so a write to a table that nothing scans sorts nothing.
type table struct {
	prefix uint16
	newest atomic.Uint32

	mu     sync.Mutex
	orders []order // the last used first
}

// order is each key's last change up to a ref, by key, without traceless deletions.
type order struct {
	asOf    ref
	changes []ref
}

func prefixOf(key []byte) uint16 {
	var prefix [2]byte
	copy(prefix[:], key)
	return uint16(prefix[0])<<8 | uint16(prefix[1])
}

func (l *layer) tableOf(key []byte) *table {
	prefix := prefixOf(key)
	t := l.byPrefix[prefix]
	if t == nil {
		t = &table{prefix: prefix}
		l.byPrefix[prefix] = t
		l.mu.Lock()
		defer l.mu.Unlock()
		l.tables = append(slices.Clone(l.tables), t)
		slices.SortFunc(l.tables, func(a, b *table) int { return cmp.Compare(a.prefix, b.prefix) })
	}
	return t
}

// sorted brings the nearest earlier order up to asOf.
func (l *layer) sorted(t *table, asOf ref) []ref {
	var base order
	t.mu.Lock()
	for _, o := range t.orders {
		if o.asOf <= asOf && o.asOf > base.asOf {
			base = o
		}
	}
	t.mu.Unlock()

	var fresh []keyed
	var replaced refSet
	for r := ref(t.newest.Load()); r > base.asOf; {
		c := l.at(r)
		if r <= asOf {
			if older := ref(c.number(olderAt)); older > base.asOf {
				replaced.add(asOf - older)
			}
			if !replaced.has(asOf-r) && (len(base.changes) > 0 || !c.traceless()) {
				fresh = append(fresh, keyedOf(c, r))
			}
		}
		r = ref(c.number(earlierAt))
	}
	next := order{asOf, l.merge(base.changes, fresh)}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.orders = slices.DeleteFunc(t.orders, func(o order) bool { return o.asOf == asOf })
	t.orders = slices.Insert(t.orders[:min(len(t.orders), keptOrders-1)], 0, next)
	return next.changes
}

// refSet is a set of distances between changes. No two changes start within changeBytes of each other.
type refSet []uint64

func (s *refSet) add(distance ref) {
	bit := distance / changeBytes
	if short := int(bit/64) + 1 - len(*s); short > 0 {
		*s = append(*s, make([]uint64, short)...)
	}
	(*s)[bit/64] |= 1 << (bit % 64)
}

func (s *refSet) has(distance ref) bool {
	bit := distance / changeBytes
	return int(bit/64) < len(*s) && (*s)[bit/64]&(1<<(bit%64)) != 0
}

// keyed carries the start of its key, so that sorting seldom touches the chunks.
type keyed struct {
	high, low uint64
	ref       ref
	traceless bool
}

func keyedOf(c change, r ref) keyed {
	var start [18]byte
	copy(start[:], c.key())
	return keyed{binary.BigEndian.Uint64(start[2:]), binary.BigEndian.Uint64(start[10:]), r, c.traceless()}
}

func (l *layer) compare(a, b keyed) int {
	if order := cmp.Or(cmp.Compare(a.high, b.high), cmp.Compare(a.low, b.low)); order != 0 {
		return order
	}
	return bytes.Compare(l.at(a.ref).key(), l.at(b.ref).key())
}

func (l *layer) merge(old []ref, fresh []keyed) []ref {
	if len(fresh) == 0 {
		return old
	}
	slices.SortFunc(fresh, l.compare)
	merged := make([]ref, 0, len(old)+len(fresh))
	for _, f := range fresh {
		if len(old) > 0 {
			at, replaces := l.search(old, l.at(f.ref).key())
			if merged, old = append(merged, old[:at]...), old[at:]; replaces {
				old = old[1:]
			}
		}
		if !f.traceless {
			merged = append(merged, f.ref)
		}
	}
	return append(merged, old...)
}

func (l *layer) search(sorted []ref, key []byte) (int, bool) {
	return slices.BinarySearchFunc(sorted, key, func(r ref, key []byte) int { return bytes.Compare(l.at(r).key(), key) })
}

// cursor walks a layer's changes to the keys in [from, to), as of one ref.
type cursor struct {
	layer    *layer
	asOf     ref
	from, to []byte
	tables   []*table
	changes  []ref
}

func (l *layer) cursor(asOf ref, from, to []byte) *cursor {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &cursor{layer: l, asOf: asOf, from: from, to: to, tables: l.tables}
}

// next returns nil at the end.
func (c *cursor) next() change {
	for len(c.changes) == 0 {
		if len(c.tables) == 0 {
			return nil
		}
		t := c.tables[0]
		c.tables = c.tables[1:]
		first := bytes.TrimSuffix([]byte{byte(t.prefix >> 8), byte(t.prefix)}, []byte{0})
		if t.prefix < prefixOf(c.from) || c.to != nil && t.prefix > 0 && bytes.Compare(first, c.to) >= 0 {
			continue
		}
		c.changes = c.layer.sorted(t, c.asOf)
		if c.to != nil {
			end, _ := c.layer.search(c.changes, c.to)
			c.changes = c.changes[:end]
		}
		start, _ := c.layer.search(c.changes, c.from)
		c.changes = c.changes[start:]
	}
	r := c.changes[0]
	c.changes = c.changes[1:]
	return c.layer.at(r)
}

// over lays the layer's changes to [from, to) over the pairs below.
func (l *layer) over(asOf ref, from, to []byte, below iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		changes := l.cursor(asOf, from, to)
		head := changes.next()
		pass := func() bool {
			if value := head.value(); value != nil && !yield(head.key(), value) {
				return false
			}
			head = changes.next()
			return true
		}
		for key, value := range below {
			shadowed := false
			for head != nil && bytes.Compare(head.key(), key) <= 0 {
				if shadowed = bytes.Equal(head.key(), key); !pass() {
					return
				}
			}
			if !shadowed && !yield(key, value) {
				return
			}
		}
		for head != nil {
			if !pass() {
				return
			}
		}
	}
}
