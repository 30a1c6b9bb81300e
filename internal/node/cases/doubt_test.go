package cases

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/log/catalog"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAnEarlierCopyThatLostItsOriginKeepsACaseOpen(t *testing.T) {
	builder := tree.NewBuilder(nil)
	require.NoError(t, builder.Add(&tree.Entry{Kind: tree.Dir}))
	require.NoError(t, builder.Add(&tree.Entry{Path: "chart", Kind: tree.File}))
	root, err := builder.Finish()
	require.NoError(t, err)
	fetch := func(context.Context, []vault.Pointer) ([][]byte, error) { return [][]byte{root}, nil }
	l := api.Layout{Tree: tree.NewReader(t.Context(), vault.Pointer{Size: uint32(len(root))}, fetch)}
	doubted := func(b *catalog.Backup, manifest *api.Manifest, path string) bool {
		lost, err := scope{paths: []string{path}}.cannotPlace(b, manifest, l)
		require.NoError(t, err)
		return lost
	}
	copied, ofPaths := &catalog.Backup{Files: 1, Replaces: new(catalog.Replaces)}, &api.Manifest{Coverage: &api.Coverage{Partial: true}}
	require.True(t, doubted(copied, ofPaths, "/srv/patients/9"))
	require.True(t, doubted(copied, new(api.Manifest), "/srv/chart"))
	require.False(t, doubted(copied, new(api.Manifest), "/srv/patients/9"))
	require.False(t, doubted(copied, ofPaths, "patients/9"))
	require.False(t, doubted(&catalog.Backup{Files: 1}, new(api.Manifest), "/srv/chart"))
}
