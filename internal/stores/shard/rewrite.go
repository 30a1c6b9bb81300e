package shard

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/lockvault/lockvault/internal/formats/pack"
	"github.com/lockvault/lockvault/internal/formats/refset"
)

// groupBytes is how much a rewrite copies at a time: little enough to stay in the processor's cache.
const groupBytes = 256 << 10

// copyOut writes, in groups, what stays of the plan's shards. A group is valid until the next.
func (s *Store) copyOut(p *plan, keep Cuts, write func([]put) error) error {
	file, err := s.FS.Open(s.path(p.segment.number))
	if errors.Is(err, fs.ErrNotExist) {
		for _, one := range p.shards {
			s.markDamaged(one.key, *one.from)
		}
		return nil
	} else if err != nil {
		return err
	}
	defer closeQuietly(file)
	buffer := pack.NewBuffer()
	defer buffer.Release()
	slices.SortFunc(p.shards, func(a, b put) int { return cmp.Compare(a.from.offset, b.from.offset) })
	for rest := p.shards; len(rest) > 0; buffer.Release() {
		start, count := rest[0].from.offset, 1
		for count < len(rest) && rest[count].from.offset+rest[count].from.length-start <= groupBytes {
			count++
		}
		span := buffer.Take(int(rest[count-1].from.offset + rest[count-1].from.length - start))
		n, _ := file.ReadAt(span, int64(start)) // what cannot be read fails its checks
		clear(span[n:])
		group := make([]put, 0, count)
		for _, one := range rest[:count] {
			one.raw, one.slots = span[one.from.offset-start:][:one.from.length], one.from.slots
			cut, edited := keep.at(one.key, *one.from)
			if !edited && one.from.live == one.slots && n == len(span) || s.narrow(&one, cut.Slots, buffer) {
				group = append(group, one)
				s.compacted.Add(uint64(len(one.raw)))
			}
		}
		if err := write(group); err != nil {
			return err
		}
		rest = rest[count:]
	}
	return nil
}

// narrow cuts a shard down to the wanted slots, nil meaning all, and reports whether anything is
// left. What is sound of a damaged shard stays, since a repair may need it.
func (s *Store) narrow(one *put, want refset.Slots, buffer *pack.Buffer) bool {
	if want == nil {
		want = everySlot
	}
	raw, rotten, _ := pack.Select(buffer, io.NewSectionReader(bytes.NewReader(one.raw), 0, int64(len(one.raw))), want, false)
	table, err := pack.ParseTable(raw)
	if rotten || err != nil {
		s.markDamaged(one.key, *one.from)
	}
	if err == nil {
		one.raw, one.slots = raw, uint16(table.Slots.Len())
	}
	return err == nil
}

func (s *Store) rewriteSegment(p *plan, keep Cuts) error {
	if len(p.shards) > 0 {
		if err := s.moved.commit(func(w *writer) error { return s.copyOut(p, keep, w.write) }); err != nil {
			return err
		}
	}
	if err := s.FS.Remove(s.path(p.segment.number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return diskError(err)
	}
	return s.update(func(t *txn) { t.forget(p.segment.number) })
}
