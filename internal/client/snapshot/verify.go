package snapshot

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// MaxWorkers bounds Workers.
const MaxWorkers = 4 * GroupBatches

// Workers is how many batches a restore works on at once, which bounds its memory. About half
// of them wait for the network, and even one core needs several to keep that busy.
func Workers() int { return min(max(2*GroupBatches, 2*runtime.GOMAXPROCS(0)), MaxWorkers) }

// Verify fetches and opens every selected chunk as a restore would, keeps none, and then makes
// the last check. It returns the number of entries that are not folders, and their size.
func (s *Snapshot) Verify(selection Selection, progress func(done, total uint64)) (files, bytes uint64, err error) {
	workers, ctx := errgroup.WithContext(s.ctx)
	workers.SetLimit(1 + Workers())
	var mu sync.Mutex
	batcher := NewBatcher(s, func(batch *Batch[*tree.Entry]) error {
		workers.Go(func() error {
			length, err := verifyBatch(ctx, batch)
			mu.Lock()
			defer mu.Unlock()
			bytes += length
			progress(bytes, s.Size(selection))
			return err
		})
		return context.Cause(ctx)
	})
	workers.Go(func() error {
		for e, err := range s.Entries(selection, false) {
			if err == nil && e.Kind != tree.Dir {
				files++
				err = batcher.Add(ctx, e, e, e.Content)
			}
			if err != nil {
				return err
			}
		}
		return batcher.Flush()
	})
	err = s.Finish(workers.Wait())
	return files, bytes, err
}

func verifyBatch(ctx context.Context, batch *Batch[*tree.Entry]) (length uint64, err error) {
	chunks, err := batch.Fetch(ctx)
	if err != nil {
		return 0, err
	}
	defer batch.Done()
	buffer := plainBuffers.Get().(*[]byte)
	defer plainBuffers.Put(buffer)
	for _, part := range batch.Parts {
		err := part.Lost
		for i := 0; err == nil && i < len(part.Extents); i++ {
			extent := &part.Extents[i]
			if length += uint64(extent.Length); !extent.IsHole() {
				*buffer, err = chunks.Open(ctx, (*buffer)[:0], &extent.Pointer)
			}
		}
		if err != nil {
			return 0, fmt.Errorf("read %q: %w", part.Item.Path, err)
		}
	}
	return length, nil
}
