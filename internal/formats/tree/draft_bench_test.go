package tree_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/formats/tree"
)

// BenchmarkDraft is a gateway's work on a tree of 2,500 files in which every leaf has changed, but for sealing.
func BenchmarkDraft(b *testing.B) {
	n := newNights(b, 2)
	n.save(false)
	for i, path := range slices.Sorted(maps.Keys(n.files)) {
		if i%50 == 0 {
			n.files[path] = []string{fmt.Sprint("new ", i)}
		}
	}
	nodes, keys := n.draft()
	replaced := n.replaced(false)
	chunkRefs, nodeRefs := n.place(len(nodes))
	b.ReportAllocs()
	for b.Loop() {
		d, err := tree.ParseDraft(nodes, keys)
		require.NoError(b, err)
		d.Prove(n.earlier.Root, replaced, n.codec.Key)
		sound, err := d.Survey(b.Context(), nil, tree.Earlier{Root: n.earlier.Root, Summary: stored(b, n.earlier.Summary)}, n.fetch)
		require.NoError(b, err)
		before := tree.Surveyed{Root: n.earlier.Root, Refs: n.earlier.Refs, Fetch: n.fetch}
		d.Lend(&before)
		_, err = sound.NewSince(b.Context(), before)
		require.NoError(b, err)
		_, err = d.Complete(chunkRefs, nodeRefs, n.codec.Key)
		require.NoError(b, err)
	}
}
