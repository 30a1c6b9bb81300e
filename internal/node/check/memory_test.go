package check

import (
	"context"
	"fmt"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/log/rsm"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// BenchmarkMemoryOfACheck reads backups that have one chunk in each of their packs, as the daily check does, and reports the
// most memory that was in use beside the store. It leaves out the pack directory's answers, which name only what is lost.
func BenchmarkMemoryOfACheck(b *testing.B) {
	for _, size := range []struct{ backups, packs int }{{5, 60_000}, {80, 60_000}, {1, 1_000_000}, {1, 2_000_000}} {
		b.Run(fmt.Sprintf("backups=%d/packs=%d", size.backups, size.packs), func(b *testing.B) {
			store, roots, state := treetest.NewStore(chunk.NewCodec([32]byte{1})), map[vault.BackupID]vault.Pointer{}, new(rsm.Mem)
			for i := range uint64(size.backups) {
				id := vault.NewBackupID(0, 0, 1, i)
				roots[id] = fileScattered(b, state, store, id, size.packs)
			}
			s := &service{Config: Config{Chunks: store.Fetch, Manifest: func(_ context.Context, of *catalog.Backup) (*api.Manifest, error) {
				return &api.Manifest{Root: roots[of.ID()].Append(nil)}, nil
			}}}
			peak := watchHeap()
			for b.Loop() {
				for from := new(Place); from != nil; {
					var some *batch
					some, from = gather(state, bySource(state, from, nil), nil, usualPace.Step)
					some.refs = nil // as checkBatch does
					found := faults{trees: new(tree.Memo)}
					require.NoError(b, some.each(b.Context(), state, routineAtOnce, func(ctx context.Context, one *catalog.Backup) error {
						return s.walk(ctx, one, one.EncodedRefs(state), found, new(api.Damage))
					}))
				}
			}
			b.ReportMetric(float64(peak())/(1<<20), "peak-MiB")
		})
	}
}

// fileScattered files a backup of one file, and returns its root. Only its tree is stored.
func fileScattered(b *testing.B, state *rsm.Mem, store *treetest.Store, id vault.BackupID, packs int) vault.Pointer {
	w, file := tree.NewContentWriter(store), tree.Entry{Path: "disk", Kind: tree.File}
	for i := range packs {
		pointer := vault.Pointer{Ref: vault.Ref{Pack: vault.NewPackID(vault.CellID(i%400), int64(2+i), uint64(id[15]))}, Size: 1}
		pointer.Key = store.Codec.Key(pointer.Ref.Pack[:])
		require.NoError(b, w.Add(tree.Extent{Pointer: pointer, Length: 1}))
	}
	var err error
	file.Content, file.Size, err = w.Finish()
	require.NoError(b, err)
	root, err := store.Build([]tree.Entry{{Kind: tree.Dir}, file})
	require.NoError(b, err)
	summary, err := new(tree.Memo).Survey(b.Context(), root, store.Fetch, nil)
	require.NoError(b, err)
	record := &catalog.Backup{Id: id[:], Source: id.String(), Order: 1, Sequence: catalog.FirstSequence, Wraps: []*catalog.Wrap{{}, {}}}
	adopt := &catalog.Adopt{Backup: record, ByName: true, Refs: catalog.Inline(summary.Refs.EncodeParts(catalog.PartBytes))}
	_, err = catalog.Apply(state, &rsm.Entry{Index: 1, Emit: func([]byte) {}}, (&catalog.Command{Id: id[:], Op: &catalog.Command_Adopt{Adopt: adopt}}).Encode())
	require.NoError(b, err)
	return root
}

// watchHeap has the collector run often, until peak returns the most that the live heap has grown by.
func watchHeap() (peak func() uint64) {
	live := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	runtime.GC()
	before, percent, stop, result := live(), debug.SetGCPercent(10), make(chan struct{}), make(chan uint64)
	go func() {
		for most := before; ; most = max(most, live()) {
			select {
			case <-stop:
				result <- most - before
				return
			case <-time.After(time.Millisecond):
			}
		}
	}()
	return func() uint64 {
		close(stop)
		debug.SetGCPercent(percent)
		return <-result
	}
}
