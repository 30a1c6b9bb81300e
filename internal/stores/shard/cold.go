package shard

import "context"

// A cold shard is one that no restore is likely to read soon: parity, or any shard of a pack that was sent to the
// other site, since a restore prefers that one. It leaves the page cache as soon as it is synced, so the next write
// uses the same memory again, and nothing useful is pushed out. See journal/cost-of-a-byte.md.

type coldKey struct{}

// Cold marks a Write's context, so that all the pack's shards count as cold.
func Cold(ctx context.Context) context.Context { return context.WithValue(ctx, coldKey{}, true) }

// dropCold follows a sync.
func (w *writer) dropCold() {
	for _, r := range w.cold {
		dropFromCache(w.file, int64(r.offset), int64(r.length))
	}
	w.cold = w.cold[:0]
}
