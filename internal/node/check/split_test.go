package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/formats/chunk"
	"github.com/lockvault/lockvault/internal/formats/refset"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/formats/tree/treetest"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestAFileIsNamedForALostFragment(t *testing.T) {
	s := treetest.NewStore(chunk.NewCodec([32]byte{1}))
	w, e := tree.NewContentWriter(s), tree.Entry{Path: "db", Kind: tree.File}
	require.NoError(t, w.AddSplit(s.Codec.Key([]byte("ab")), []vault.Pointer{s.Put([]byte("a")), s.Put([]byte("b"))}))
	var err error
	e.Content, e.Size, err = w.Finish()
	require.NoError(t, err)
	root, err := s.Build([]tree.Entry{{Kind: tree.Dir}, e})
	require.NoError(t, err)
	for lost, files := range map[string]int{"b": 1, "c": 0} {
		var damage api.Damage
		require.NoError(t, nameFiles(t.Context(), root, s.Fetch, faults{lost: refset.Of(s.Put([]byte(lost)).Ref)}, &damage))
		require.Len(t, damage.Paths, files)
	}
}
