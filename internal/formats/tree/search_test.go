package tree_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestASearchReadsOnlyNewNodesAndThoseThatMatch(t *testing.T) {
	s, searcher := newStore(), tree.NewSearcher()
	entries := manyFiles(t, s, 20_000)
	search := func(root vault.Pointer, id byte, wanted string, limit int) (found []string, read int, err error) {
		reader := tree.NewReader(t.Context(), root, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
			if read += len(pointers); read > limit {
				return nil, vault.Unavailable
			}
			return s.Fetch(ctx, pointers)
		})
		query := tree.Query{ID: [32]byte{id}, Matches: func(e *tree.Entry) bool { return e.Path == wanted }}
		err = searcher.Search(t.Context(), reader, query, func(path string) error {
			found = append(found, path)
			return nil
		})
		return found, read, err
	}
	const plenty = 1000
	first := build(t, s, entries)
	found, whole, err := search(first, 1, "note", plenty)
	require.NoError(t, err)
	require.Empty(t, found)
	require.Greater(t, whole, 20)
	_, _, err = search(first, 1, "note", 0)
	require.NoError(t, err)

	second := build(t, s, append(entries, file(t, s, "note", counting(0, 1), 8)))
	for range 2 {
		found, _, err = search(second, 1, "note", 4)
		require.NoError(t, err)
		require.Equal(t, []string{"note"}, found)
	}

	// Another query learns nothing from the first, and nothing false from a search that was stopped.
	last := entries[len(entries)-1].Path
	_, _, err = search(first, 2, last, whole/2)
	require.ErrorIs(t, err, vault.Unavailable)
	found, read, err := search(first, 2, last, plenty)
	require.NoError(t, err)
	require.Equal(t, []string{last}, found)
	require.Less(t, read, whole)
}
