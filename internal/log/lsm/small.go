package lsm

import (
	"bytes"
	"slices"

	"github.com/lockvault/lockvault/internal/log/rsm"
)

// A table of things under way, such as a catalog's intents, is scanned often and has few keys. But its files keep
// each flush's deletions until a compaction, which may never come. So a base reads such a table once.

// smallTableBytes is the most that a base keeps of one table.
const smallTableBytes = 1 << 20

type pair struct{ key, value []byte }

// tableCopy is what a scan of a whole table has found on the disk.
type tableCopy struct {
	pairs    []pair
	tooLarge bool
}

func (l *layout) isWholeTable(from, to []byte) bool {
	return !l.hashes && len(from) == prefixBytes && bytes.Equal(to, rsm.PrefixEnd(from))
}

// scanTable is scanDisk for a whole table.
func (b *base) scanTable(from, to []byte, yield func(key, value []byte) bool) error {
	prefix := b.store.layout.prefixOf(from)
	found, known := b.tables.Load(prefix)
	if !known {
		return b.copyTable(from, to, yield)
	}
	if found.(tableCopy).tooLarge {
		return scanDisk(b.snapshot, b.space, from, to, yield)
	}
	for _, p := range found.(tableCopy).pairs {
		if !yield(p.key, p.value) {
			break
		}
	}
	return nil
}

// copyTable scans a table on the disk, and keeps a copy unless the caller stops early.
func (b *base) copyTable(from, to []byte, yield func(key, value []byte) bool) error {
	copied, size, more := tableCopy{}, 0, true
	err := scanDisk(b.snapshot, b.space, from, to, func(key, value []byte) bool {
		size += len(key) + len(value) + itemBytes
		if size > smallTableBytes {
			copied = tableCopy{tooLarge: true}
		} else {
			copied.pairs = append(copied.pairs, pair{slices.Clip(bytes.Clone(key)), slices.Clip(bytes.Clone(value))})
		}
		more = yield(key, value)
		return more
	})
	if err == nil && (more || copied.tooLarge) {
		b.tables.Store(b.store.layout.prefixOf(from), copied)
	}
	return err
}
