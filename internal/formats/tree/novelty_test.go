package tree_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
)

// novelty compares two trees twice: as they are, and as if they were separate copies that shared no ref.
func novelty(t *testing.T, s *treetest.Store, now, before vault.Pointer) tree.Novelty {
	var trees []tree.Surveyed
	for _, root := range []vault.Pointer{now, before} {
		summary, err := tree.Survey(t.Context(), root, s.Fetch)
		require.NoError(t, err)
		trees = append(trees, tree.Surveyed{Root: root, Refs: summary.Refs, Fetch: s.Fetch})
	}
	shared, err := trees[0].NewSince(t.Context(), trees[1])
	require.NoError(t, err)
	trees[0].Refs, trees[1].Refs = refset.Set{}, refset.Set{}
	apart, err := trees[0].NewSince(t.Context(), trees[1])
	require.NoError(t, err)
	require.Equal(t, shared, apart)
	return shared
}

func TestR30_OnlyOtherContentIsNew(t *testing.T) {
	s := newStore()
	entries := manyFiles(t, s, 5000)
	earlier, last := build(t, s, entries), len(entries)-1
	entries[1].Content, entries[2000].Content = entries[2000].Content, entries[1].Content
	require.Zero(t, novelty(t, s, build(t, s, entries), earlier))

	long := counting(10_000, 5000)
	entries[last] = file(t, s, entries[last].Path, long, 8)
	require.Positive(t, entries[last].Content.Level)
	require.Equal(t, tree.Novelty{Bytes: uint64(len(long)), Files: 1}, novelty(t, s, build(t, s, entries), earlier))
}

func TestR30_AnotherCutOfTheSameBytesIsNotNew(t *testing.T) {
	s, data := newStore(), counting(0, 3000)
	_, split := splitTree(t, s, data)
	whole := build(t, s, []tree.Entry{{Kind: tree.Dir}, file(t, s, "file", data, 16)})
	require.Zero(t, novelty(t, s, whole, split))
	require.Zero(t, novelty(t, s, split, whole))

	_, edited := splitTree(t, s, slices.Concat(counting(9000, 1), data[8:]))
	require.Equal(t, tree.Novelty{Bytes: 8, Files: 1}, novelty(t, s, edited, split), "only the fragment counts")
}

func TestTheNamesOfAFileAreMatchedHoweverEachIsStored(t *testing.T) {
	s, data := newStore(), counting(0, 100)
	keyOf := func(e tree.Entry) tree.LinkKey {
		e.Linked, e.ChangeTime, e.Size = true, tree.Unproved, tree.MaxUnsplitBytes+1
		key, _, err := e.ExactLinkKey(context.Background(), s.Fetch)
		require.NoError(t, err)
		return key
	}
	split, _ := splitTree(t, s, data)
	require.Equal(t, keyOf(split), keyOf(file(t, s, "link", data, 16)))
	require.NotEqual(t, keyOf(split), keyOf(file(t, s, "link", counting(1, 100), 16)))
}
