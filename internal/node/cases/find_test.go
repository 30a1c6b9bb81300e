package cases

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// treeOf reads a root folder and some entries, which must fit in one node.
func treeOf(t *testing.T, entries ...tree.Entry) *tree.Reader {
	builder := tree.NewBuilder(nil)
	require.NoError(t, builder.Add(&tree.Entry{Kind: tree.Dir}))
	for i := range entries {
		require.NoError(t, builder.Add(&entries[i]))
	}
	root, err := builder.Finish()
	require.NoError(t, err)
	fetch := func(context.Context, []vault.Pointer) ([][]byte, error) { return [][]byte{root}, nil }
	return tree.NewReader(t.Context(), vault.Pointer{Size: uint32(len(root))}, fetch)
}

func TestACostlyPatternStopsWithItsCaller(t *testing.T) {
	pattern, err := api.ParsePattern(strings.Repeat("{,}", 8)+"*"+strings.Repeat("a", 200)+"b", false)
	require.NoError(t, err)
	search := func(ctx context.Context, nameBytes int) error {
		return match(ctx, treeOf(t, tree.Entry{Path: strings.Repeat("a", nameBytes), Kind: tree.File}), pattern.In(api.Origin{}), "", new(api.FindReply))
	}
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, search(t.Context(), 255))
	require.ErrorIs(t, search(gone, 255), vault.Unavailable)

	anywhere, err := api.ParsePattern("**/"+strings.Repeat("{,}", 8)+"*"+strings.Repeat("a", 1000)+"b", false)
	require.NoError(t, err)
	folder := strings.Repeat("a", 255) + "/"
	require.NoError(t, anywhere.CheckCost(strings.Repeat(folder, 16)))
	require.ErrorIs(t, anywhere.CheckCost(strings.Repeat(folder, 250)), vault.Invalid)
	var deep []tree.Entry
	for depth := range 20 {
		deep = append(deep, tree.Entry{Path: strings.Repeat(strings.Repeat("c", 1000)+"/", depth) + strings.Repeat("c", 1000), Kind: tree.Dir})
	}
	require.ErrorIs(t, match(t.Context(), treeOf(t, deep...), anywhere.In(api.Origin{}), "", new(api.FindReply)), vault.Invalid, "a search asks before it matches")
}

func TestASymlinkThroughThousandsOfFoldersTakesFewLookups(t *testing.T) {
	l := api.Layout{Tree: treeOf(t,
		tree.Entry{Path: "far", Kind: tree.Symlink, Target: strings.Repeat("a/", 2000) + "b"},
		tree.Entry{Path: "farther", Kind: tree.Symlink, Target: strings.Repeat("a/", 5000) + "b"},
	)}
	for link, most := range map[string]float64{"far": 5000, "farther": 100} { // a lookup that fails makes several
		require.Less(t, testing.AllocsPerRun(1, func() {
			_, err := l.Follow(link + "/chart")
			require.NoError(t, err)
		}), most, link)
	}
}

func TestAChoiceInAPatternMayStartWithASlash(t *testing.T) {
	for text, want := range map[string]string{
		"{/srv/a,/srv/c}": "a c", "{./a,/b}": "a b", "{srv/a,/srv/b}": "b", "{{/srv/a,x},./[,c]}": "a c", "{/srv,/x}/{a,b}": "a b",
	} {
		pattern, err := api.ParsePattern(text, false)
		require.NoError(t, err)
		page, reader := new(api.FindReply), treeOf(t, tree.Entry{Path: "a", Kind: tree.File}, tree.Entry{Path: "b", Kind: tree.File}, tree.Entry{Path: "c", Kind: tree.File})
		require.NoError(t, match(t.Context(), reader, pattern.In(api.Origin{Named: []string{"srv"}, Top: "srv"}), "", page))
		var paths []string
		for _, m := range page.Matches {
			paths = append(paths, string(m.Path))
		}
		require.Equal(t, want, strings.Join(paths, " "), text)
	}
}
