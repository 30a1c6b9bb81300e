package tree_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func requireSameSummary(t *testing.T, want, got tree.Summary) {
	t.Helper()
	require.Equal(t, want.Refs.Encode(), got.Refs.Encode())
	require.Equal(t, [2]uint64{want.Files, want.LogicalBytes}, [2]uint64{got.Files, got.LogicalBytes})
}

func TestAMemoReadsEachSharedNodeOnceAndVisitsEveryChunk(t *testing.T) {
	s := newStore()
	long := file(t, s, "long", counting(0, 30_000), 8)
	twin := long
	twin.Path = "long too"
	entries := append(manyFiles(t, s, 5000), long, twin)
	var memo tree.Memo
	met, read, all := refset.Set{}, map[vault.Pointer]bool{}, refset.Set{}
	for night := range 5 {
		root := build(t, s, append(entries, file(t, s, "note", counting(night, 1), 8)))
		got, err := memo.Survey(t.Context(), root, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
			for _, p := range pointers {
				require.False(t, read[p])
				read[p] = true
				met.Add(p.Ref)
			}
			return s.Fetch(ctx, pointers)
		}, func(extents []tree.Extent) error {
			for _, e := range extents {
				met.Merge(refset.Of(e.Ref))
			}
			return nil
		})
		require.NoError(t, err)
		want, err := tree.Survey(t.Context(), root, s.Fetch)
		require.NoError(t, err)
		requireSameSummary(t, want, got)
		all.Merge(want.Refs)
	}
	require.Equal(t, all.Encode(), met.Encode())
}
