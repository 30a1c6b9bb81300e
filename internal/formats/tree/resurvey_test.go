package tree_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

const partBytes = 4 << 10

func encoded(s tree.Summary) [][]byte {
	return append(s.Refs.EncodeParts(partBytes), s.Repeats.EncodeParts(partBytes)...)
}

// stored returns a summary as it comes back from the catalog.
func stored(t testing.TB, s tree.Summary) tree.Summary {
	parts := encoded(s)
	var err error
	s.Repeats, err = refset.DecodeRepeats(parts)
	require.NoError(t, err)
	s.Refs = refset.Set{}
	for _, part := range parts {
		require.NoError(t, s.Refs.MergeEncoded(part))
	}
	return s
}

func TestR2_AResurveyReadsLittleAndFindsWhatASurveyDoes(t *testing.T) {
	s, rng := newStore(), rand.New(rand.NewPCG(1, 2))
	long := counting(1<<20, 20_000)
	contents := []func(path string) tree.Entry{
		func(path string) tree.Entry { return file(t, s, path, counting(rng.IntN(20_000), 1+rng.IntN(3)), 8) },
		func(path string) tree.Entry { return file(t, s, path, make([]byte, rng.IntN(9000)), 1) },
		func(path string) tree.Entry {
			long[rng.IntN(len(long))] += byte(rng.IntN(2))
			return file(t, s, path, long, 8)
		},
	}
	entries := []tree.Entry{{Kind: tree.Dir}}
	for i := range 20_000 {
		entries = append(entries, contents[0](fmt.Sprintf("%06d", i*10)))
	}
	root := build(t, s, entries)
	summary, err := tree.Survey(t.Context(), root, s.Fetch)
	require.NoError(t, err)
	cheap, added := 0, []string{}
	const nights = 40
	for night := range nights {
		path := fmt.Sprintf("%06d", rng.IntN(200_000))
		if night%3 == 2 {
			path = added[rng.IntN(len(added))]
		}
		at, found := slices.BinarySearchFunc(entries, path, func(e tree.Entry, path string) int { return tree.Compare(e.Path, path) })
		switch {
		case night%13 == 12:
			entries = slices.Delete(entries, at, min(at+2000, len(entries)))
		case night == nights-2:
			entries = entries[:10]
		case found && night%2 == 0:
			entries = slices.Delete(entries, at, at+1)
		case found:
			entries[at] = contents[rng.IntN(3)](path)
		case night%5 == 4: // a file that holds the bytes of a node of the last tree
			raw, err := s.Fetch(t.Context(), []vault.Pointer{root})
			require.NoError(t, err)
			entries, added = slices.Insert(entries, at, file(t, s, path, raw[0], len(raw[0]))), append(added, path)
		default:
			entries, added = slices.Insert(entries, at, contents[rng.IntN(3)](path)), append(added, path)
		}
		earlier := root
		root = build(t, s, entries)
		_, start := s.Counts()
		summary, err = tree.Surveyor{}.Resurvey(t.Context(), root, earlier, stored(t, summary), s.Fetch)
		require.NoError(t, err)
		_, middle := s.Counts()
		want, err := tree.Survey(t.Context(), root, s.Fetch)
		require.NoError(t, err)
		if _, end := s.Counts(); (middle-start)*2 < end-middle {
			cheap++
		}
		require.Equal(t, encoded(want), encoded(summary), "night %d", night)
		require.Equal(t, []uint64{want.Files, want.LogicalBytes}, []uint64{summary.Files, summary.LogicalBytes})
	}
	require.Greater(t, cheap, nights*3/4)
}

func TestAResurveyDoesWithoutAnEarlierTreeThatIsLost(t *testing.T) {
	s := newStore()
	entries := manyFiles(t, s, 5000)
	earlier := build(t, s, entries)
	summary, err := tree.Survey(t.Context(), earlier, s.Fetch)
	require.NoError(t, err)
	root := build(t, s, entries[:len(entries)-1])
	got, err := tree.Surveyor{}.Resurvey(t.Context(), root, earlier, summary, func(ctx context.Context, pointers []vault.Pointer) ([][]byte, error) {
		if pointers[0] == earlier {
			return nil, vault.Damaged
		}
		return s.Fetch(ctx, pointers)
	})
	require.NoError(t, err)
	want, err := tree.Survey(t.Context(), root, s.Fetch)
	require.NoError(t, err)
	require.Equal(t, encoded(want), encoded(got))
}
