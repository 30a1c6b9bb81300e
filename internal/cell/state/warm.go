package state

import "sync/atomic"

// A lookup is mostly waiting for memory, twice in each layer. Loads that do not depend on each
// other overlap, at a twentieth of the cost, so Warm makes those of many lookups a stage at a time.

const (
	lineBytes = 64
	// These bound what is fetched of one value, or ahead of a table's end.
	mostWarmedValue = 8 * lineBytes
	mostWarmedAhead = 64 << 10
)

// warmer keeps Warm's lists from one call to the next.
type warmer struct {
	probes  []warmProbe
	words   []*uint64
	changes []change
	lines   []*byte
	sum     uint64 // keeps the compiler from dropping the loads
}

type warmProbe struct {
	table *table
	slots []uint64
	hash  uint64
}

// Warm implements kv.Warmer.
func (w *Writer) Warm(keys [][]byte) {
	m := &w.base.store.warmer
	for _, key := range keys {
		s := seek(key)
		m.probe(w.recent, &s)
		m.probe(w.flushing, &s)
		if t := w.base.filter.reaching(&s); t != nil {
			m.words = t.appendWords(m.words, s.hash)
			for _, l := range w.base.kept {
				m.probe(l, &s)
			}
		}
	}
	sum := m.sum
	for _, word := range m.words {
		sum += atomic.LoadUint64(word)
	}
	m.sum = sum

	for _, p := range m.probes {
		if r := p.likeliest(); r != 0 {
			c := p.table.at(r)
			m.changes, m.lines = append(m.changes, c), append(m.lines, &c[0])
		}
	}
	m.touchLines()
	for _, c := range m.changes {
		m.addLines(c[:min(changeBytes+len(c.key())+len(c.value()), mostWarmedValue)])
	}
	m.touchLines()
	for _, t := range w.recent.tables.all().items {
		clear(t.ahead()) // a read would cost a fresh page a second fault
	}
	m.probes, m.words, m.changes = emptied(m.probes), emptied(m.words), emptied(m.changes)
}

// emptied lets go of what a list points to, since that may be a layer that is no longer kept.
func emptied[T any](list []T) []T {
	clear(list)
	return list[:0]
}

func (m *warmer) probe(l *layer, s *sought) {
	if t := l.table(s.prefix); t != nil && !t.use.ScanOnly {
		slots := t.slotsOf(s)
		m.probes = append(m.probes, warmProbe{t, slots, s.hash})
		m.words = append(m.words, &slots[s.hash>>32&uint64(len(slots)-1)])
	}
}

// likeliest is the key's newest change, unless another key has the same hash.
func (p *warmProbe) likeliest() ref {
	for i := p.hash >> 32; ; i++ {
		if held := atomic.LoadUint64(&p.slots[i&uint64(len(p.slots)-1)]); held == 0 || held>>32 == p.hash>>32 {
			return ref(held)
		}
	}
}

func (m *warmer) addLines(raw []byte) {
	for at := len(raw) - 1; at > 0; at -= lineBytes {
		m.lines = append(m.lines, &raw[at])
	}
}

func (m *warmer) touchLines() {
	sum := m.sum
	for _, line := range m.lines {
		sum += uint64(*line)
	}
	m.sum, m.lines = sum, emptied(m.lines)
}

// ahead returns as much of the last chunk's free space as was used since the last call.
func (t *table) ahead() []byte {
	chunks := *t.chunks.Load()
	free, used := chunks[len(chunks)-1][t.used:], max(t.used-t.usedBefore, 0)
	t.usedBefore = t.used
	return free[:min(len(free), used, mostWarmedAhead)]
}
