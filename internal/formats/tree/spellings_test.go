package tree_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestAPathIsFoundInEveryCaseOfItsLetters(t *testing.T) {
	s := newStore()
	entries := manyFiles(t, s, 20_000)
	for _, path := range []string{"Docs", "Docs/Müller", "Docs/Müller/a", "Docs/Müllers", "Docs.old", "docs", "docs/MÜLLER", "z\xff", "\u1112\u1161\u11ab"} {
		entries = append(entries, tree.Entry{Path: path, Kind: tree.Dir})
	}
	slices.SortFunc(entries, func(a, b tree.Entry) int { return tree.Compare(a.Path, b.Path) })
	reader := tree.NewReader(t.Context(), build(t, s, entries), s.Fetch)
	for path, want := range map[string][]string{
		"":              {""},
		"DOCS/müller":   {"Docs/Müller", "docs/MÜLLER"},
		"docs/müller/A": {"Docs/Müller/a", "docs/MÜLLER/A"},
		"doc":           {"doc"},
		"FILE-0012345":  {"file-0012345"},
		"Z\xff":         {"z\xff"},
		"\ud55c":        {"\u1112\u1161\u11ab"},
		"Z\xfe":         {"Z\xfe"},
	} {
		spelled, err := reader.Spellings(path, true)
		require.NoError(t, err)
		require.ElementsMatch(t, want, spelled, path)
	}
}
