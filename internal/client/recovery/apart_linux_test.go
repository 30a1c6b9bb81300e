package recovery

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAFolderThatIsBoundElsewhereStillLiesInItsOwn(t *testing.T) {
	top := t.TempDir()
	for _, folder := range []string{"data/db", "data/web", "bound"} {
		require.NoError(t, os.MkdirAll(top+"/"+folder, 0o755))
	}
	if err := syscall.Mount(top+"/data/db", top+"/bound", "", syscall.MS_BIND, ""); err != nil {
		t.Skip("this user may not mount:", err)
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(top+"/bound", 0)) })
	for pair, want := range map[[2]string]bool{{"bound", "data"}: true, {"data", "bound/new"}: true, {"bound", "data/db/x"}: true, {"bound", "data/web"}: false} {
		_, _, found := Overlap([]string{top + "/" + pair[0], top + "/" + pair[1]})
		require.Equal(t, want, found, pair)
	}
}
