package cases

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestTR8_ManyCasesTakeOneReadingOfATree(t *testing.T) {
	var entries []tree.Entry
	var cases []heldCase
	for i := range 10 {
		entries = append(entries, tree.Entry{Path: fmt.Sprint(i), Kind: tree.Dir})
		cases = append(cases, heldCase{in: scope{paths: []string{fmt.Sprint("/srv/", i)}, prints: newPrintSet(nil)}})
	}
	l := api.Layout{Origin: api.Origin{Top: "snap", Named: []string{"snap"}}, Tree: treeOf(t, entries...)}
	b := new(catalog.Backup)
	f, err := (&service{searcher: tree.NewSearcher()}).finderFor(t.Context(), l, b, cases)
	require.NoError(t, err)

	f.searcher = nil // any further reading would panic
	for i, c := range cases {
		search, _, err := c.in.searchForLookalikes(t.Context(), f, l, b)
		require.NoError(t, err)
		require.Equal(t, []string{fmt.Sprint("/snap/", i)}, search.namesakes)
	}
}
