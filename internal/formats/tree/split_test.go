package tree_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
)

// splitTree stores one file in chunks of 16 bytes, and splits all but each tenth into two fragments.
func splitTree(t *testing.T, s *treetest.Store, data []byte) (tree.Entry, vault.Pointer) {
	w, e := tree.NewContentWriter(s), tree.Entry{Path: "file", Kind: tree.File}
	var err error
	for at := 0; at < len(data) && err == nil; at += 16 {
		if whole := data[at : at+16]; at/16%10 == 9 {
			err = w.Add(tree.Extent{Pointer: s.Put(whole), Length: 16})
		} else {
			err = w.AddSplit(s.Codec.Key(whole), []vault.Pointer{s.Put(whole[:8]), s.Put(whole[8:])})
		}
	}
	require.NoError(t, err)
	e.Content, e.Size, err = w.Finish()
	require.NoError(t, err)
	return e, build(t, s, []tree.Entry{{Kind: tree.Dir}, e})
}

func TestASplitFileHasTheChunksAndBytesOfAWholeOne(t *testing.T) {
	s, data := newStore(), counting(0, 3000)
	split, root := splitTree(t, s, data)
	keysOf := func(e tree.Entry) (keys []vault.ChunkKey) {
		for x, err := range e.Content.Chunks(t.Context(), s.Fetch) {
			require.NoError(t, err)
			keys = append(keys, x.ChunkKey())
		}
		return keys
	}
	want := keysOf(file(t, s, "whole", data, 16))
	require.Equal(t, want, keysOf(split))
	first, err := tree.NewReader(t.Context(), root, s.Fetch).FirstChunk(&split)
	require.NoError(t, err)
	require.Equal(t, want[0], first)

	index, offset := tree.NewIndex(t.Context(), root, s.Fetch), int64(0)
	for x, err := range split.Content.All(t.Context(), s.Fetch) {
		require.NoError(t, err)
		require.Equal(t, s.Put(data[offset:][:x.Length]), x.Pointer)
		found, start, err := index.ExtentsAt(split.Content, offset+x.Length-1)
		require.NoError(t, err)
		require.Equal(t, offset, start)
		require.Equal(t, x, found[0])
		offset += x.Length
	}
	require.EqualValues(t, len(data), offset)
}

func TestR2_EverySurveyReachesTheFragmentsAndTheirLists(t *testing.T) {
	const chunks = 100_000 // more lists than a survey keeps in mind
	s, data, rng := newStore(), counting(0, 2*chunks), rand.New(rand.NewPCG(1, 2))
	_, earlier := splitTree(t, s, data)
	summary, err := tree.Survey(t.Context(), earlier, s.Fetch)
	require.NoError(t, err)
	all, _ := s.Counts()
	require.Equal(t, all, summary.Refs.Len())

	for range 500 {
		copy(data[rng.IntN(2*chunks)*8:][:8], data[rng.IntN(2*chunks)*8:])
	}
	_, root := splitTree(t, s, data)
	_, start := s.Counts()
	summary, err = tree.Surveyor{}.Resurvey(t.Context(), root, earlier, stored(t, summary), s.Fetch)
	require.NoError(t, err)
	_, end := s.Counts()
	require.Less(t, end-start, chunks/25, "lists that both trees have are not read")

	want, err := tree.Survey(t.Context(), root, s.Fetch)
	require.NoError(t, err)
	require.Equal(t, encoded(want), encoded(summary))
	var memo tree.Memo
	_, err = memo.Survey(t.Context(), earlier, s.Fetch, nil)
	require.NoError(t, err)
	recounted, err := memo.Survey(t.Context(), root, s.Fetch, nil)
	require.NoError(t, err)
	require.Equal(t, want.Refs.Encode(), recounted.Refs.Encode())
}

func TestAMemoVisitsOnlyTheFragmentsOfNewLists(t *testing.T) {
	s, data, memo := newStore(), counting(0, 2*9), new(tree.Memo)
	for _, want := range []int{2 * 9, 2} {
		data[0]++
		_, root := splitTree(t, s, data)
		visited := 0
		_, err := memo.Survey(t.Context(), root, s.Fetch, func(extents []tree.Extent) error {
			visited += len(extents)
			return nil
		})
		require.NoError(t, err)
		require.Equal(t, want, visited)
	}
}

func TestASplitChunkThatDisagreesWithItsListIsRefused(t *testing.T) {
	s := newStore()
	e, _ := splitTree(t, s, counting(0, 2))
	list, err := e.Content.Below(t.Context(), s.Fetch, e.Content.Extents[0])
	require.NoError(t, err)
	for name, spoil := range map[string]func(*tree.Extent){
		"another length":    func(x *tree.Extent) { x.Length++ },
		"data for a list":   func(x *tree.Extent) { x.Pointer = s.Put(counting(2<<56, 2)) },
		"a node of extents": func(x *tree.Extent) { x.Pointer = e.Content.Extents[0].Pointer },
	} {
		x, w, spoiled := list.Extents[0], tree.NewContentWriter(s), e
		spoil(&x)
		require.NoError(t, w.Add(x))
		spoiled.Content, spoiled.Size, err = w.Finish()
		require.NoError(t, err)
		_, err = tree.Survey(t.Context(), build(t, s, []tree.Entry{{Kind: tree.Dir}, spoiled}), s.Fetch)
		require.ErrorIs(t, err, vault.Damaged, name)
	}
}
