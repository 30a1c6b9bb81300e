package lsm

import (
	"bytes"
	"cmp"
	"iter"
	"slices"
	"sync"
)

const (
	// keptOrders lets readers of a few different versions each reuse their sorting.
	keptOrders = 4
	// A scan of up to narrowScanKeys makes no new order while the changes since the last take up to fewChangeBytes.
	narrowScanKeys = 256
	fewChangeBytes = 8 << 10
)

// order is each key's last change up to a ref, by key, without traceless deletions.
type order struct {
	asOf    ref
	changes []ref
}

// nearest returns the table's last change up to a step, and the latest order that has none after it.
func (t *table) nearest(at step) (asOf ref, base order) {
	asOf = ref(t.newest.Load())
	for asOf != 0 && t.at(asOf).step() > at {
		asOf = ref(t.at(asOf).number(earlierAt))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range t.orders {
		if o.asOf <= asOf && o.asOf > base.asOf {
			base = o
		}
	}
	return asOf, base
}

// sorted brings the nearest earlier order up to a step. Keys are put in order only when
// something scans them, so a write to a table that nothing scans sorts nothing.
func (t *table) sorted(at step) []ref {
	asOf, base := t.nearest(at)
	if base.asOf == asOf {
		return base.changes
	}
	next := order{asOf, t.catchUp(base, asOf, nil, nil)}

	t.mu.Lock()
	defer t.mu.Unlock()
	t.orders = slices.DeleteFunc(t.orders, func(o order) bool { return o.asOf == asOf })
	t.orders = slices.Insert(t.orders[:min(len(t.orders), keptOrders-1)], 0, next)
	return next.changes
}

// between is the part of sorted whose keys are in [from, to). A new order costs a copy of the whole table's,
// so a narrow scan soon after the last looks through the few changes since instead.
func (t *table) between(at step, from, to []byte) []ref {
	asOf, base := t.nearest(at)
	if base.changes = t.narrow(base.changes, from, to); base.asOf == asOf {
		return base.changes
	}
	if asOf-base.asOf <= fewChangeBytes && len(base.changes) <= narrowScanKeys {
		return t.catchUp(base, asOf, from, to)
	}
	return t.narrow(t.sorted(at), from, to)
}

func (t *table) narrow(sorted []ref, from, to []byte) []ref {
	if to != nil {
		end, _ := t.search(sorted, to)
		sorted = sorted[:end]
	}
	start, _ := t.search(sorted, from)
	return sorted[start:]
}

// catchUp merges into an order the later changes, up to asOf, whose keys are in [from, to).
func (t *table) catchUp(base order, asOf ref, from, to []byte) []ref {
	spare := spareKeyed.Get().(*[]keyed)
	defer spareKeyed.Put(spare)
	fresh := (*spare)[:0]
	var replaced refSet
	for r := asOf; r > base.asOf; {
		c := t.at(r)
		if older := ref(c.number(olderAt)); older > base.asOf {
			replaced.add(asOf - older)
		}
		inRange := bytes.Compare(c.key(), from) >= 0 && (to == nil || bytes.Compare(c.key(), to) < 0)
		if inRange && !replaced.has(asOf-r) && (len(base.changes) > 0 || !c.traceless()) {
			if len(fresh) == cap(fresh) {
				fresh = slices.Grow(fresh, 3*len(fresh)+1)
			}
			fresh = append(fresh, t.keyedOf(c, r))
		}
		r = ref(c.number(earlierAt))
	}
	*spare = fresh
	slices.Reverse(fresh) // most are then in order
	return t.merge(base.changes, fresh)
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

var spareKeyed = sync.Pool{New: func() any { return new([]keyed) }}

func (t *table) keyedOf(c change, r ref) keyed {
	return keyed{numberAt(c.key(), t.use.shared), numberAt(c.key(), t.use.shared+8), r, c.traceless()}
}

func (t *table) compare(a, b keyed) int {
	switch {
	case a.high != b.high:
		return cmp.Compare(a.high, b.high)
	case a.low != b.low:
		return cmp.Compare(a.low, b.low)
	}
	return bytes.Compare(t.at(a.ref).key(), t.at(b.ref).key())
}

func (t *table) merge(old []ref, fresh []keyed) []ref {
	if len(fresh) == 0 {
		return old
	}
	for _, part := range t.deal(fresh) {
		slices.SortFunc(part, func(a, b keyed) int {
			if order := t.compare(a, b); order != 0 {
				return order
			}
			return cmp.Compare(b.ref, a.ref)
		})
	}
	if t.use.ScanOnly { // nothing has told a key's earlier changes from its last
		fresh = slices.CompactFunc(fresh, func(a, b keyed) bool { return t.compare(a, b) == 0 })
	}
	merged := make([]ref, 0, len(old)+len(fresh))
	for _, f := range fresh {
		if len(old) > 0 {
			at, replaces := t.search(old, t.at(f.ref).key())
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

// deal divides keys into parts that follow each other. It moves many hashes by their first bits, which leaves little to compare.
func (t *table) deal(all []keyed) [][]keyed {
	const bits = 14
	if t.use.shared > 0 || len(all) < 1<<bits {
		return [][]keyed{all}
	}
	parts, counts, rest := make([][]keyed, 1<<bits), make([]int, 1<<bits), all
	for _, k := range all {
		counts[k.high>>(64-bits)]++
	}
	for i, count := range counts {
		parts[i], rest = rest[:0], rest[count:]
	}
	for _, k := range slices.Clone(all) {
		parts[k.high>>(64-bits)] = append(parts[k.high>>(64-bits)], k)
	}
	return parts
}

func (t *table) search(sorted []ref, key []byte) (int, bool) {
	return slices.BinarySearchFunc(sorted, key, func(r ref, key []byte) int { return bytes.Compare(t.at(r).key(), key) })
}

// cursor walks a layer's changes to the keys in [from, to), as of one step.
type cursor struct {
	layout   *layout
	asOf     step
	from, to []byte
	ahead    prefixList[table]
	table    *table
	changes  []ref
}

// next returns nil at the end.
func (c *cursor) next() change {
	for len(c.changes) == 0 {
		if len(c.ahead.items) == 0 {
			return nil
		}
		prefix, t := c.ahead.prefixes[0], c.ahead.items[0]
		c.ahead = prefixList[table]{c.ahead.prefixes[1:], c.ahead.items[1:]}
		first := bytes.TrimSuffix([]byte{byte(prefix >> 8), byte(prefix)}, []byte{0})
		if prefix < c.layout.prefixOf(c.from) || c.to != nil && prefix > 0 && bytes.Compare(first, c.to) >= 0 {
			continue
		}
		c.table, c.changes = t, t.between(c.asOf, c.from, c.to)
	}
	r := c.changes[0]
	c.changes = c.changes[1:]
	return c.table.at(r)
}

// over lays the layer's changes to [from, to) over the pairs below.
func (l *layer) over(asOf step, from, to []byte, below iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		changes := &cursor{layout: l.layout, asOf: asOf, from: from, to: to, ahead: l.tables.all()}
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
