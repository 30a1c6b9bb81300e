//go:build unix

package recovery

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoWaysIntoOneFolderAreFound(t *testing.T) {
	top := t.TempDir()
	require.NoError(t, os.Mkdir(top+"/data", 0o755))
	for link, target := range map[string]string{"srv": "data", "later": "new/deep", "loop": "loop"} {
		require.NoError(t, os.Symlink(target, top+"/"+link))
	}
	_, err := os.Stat(top + "/DATA")
	folds := err == nil
	for pair, want := range map[[2]string]bool{
		{"srv", "data/records"}: true, {"data", "srv"}: true, {"new", "later/x"}: true, {"a", "a/b"}: true,
		{"srv/web", "data/records"}: false, {"a", "ab"}: false, {"loop/a", "loop/b"}: false, {"Web9", "web9/x"}: folds,
	} {
		_, _, found := Overlap([]string{top + "/" + pair[0], top + "/apart", top + "/" + pair[1]})
		require.Equal(t, want, found, pair)
	}
	left, err := os.ReadDir(top)
	require.NoError(t, err)
	require.Len(t, left, 4)
}
