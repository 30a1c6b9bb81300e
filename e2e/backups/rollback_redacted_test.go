//go:build unix

package backups

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestF245_AFolderThatARedactionEmptiedGetsItsModeBack(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t)
	for source, paths := range map[string]string{"whole": ".", "named": "ward/ana www"} {
		root := folders(t, "ward/ana", "www")
		require.NoError(t, os.Chmod(root+"/ward", 0o750))
		c.OK("redact", saveUnder(c, source, root, paths), "--path", "ward/ana", "--yes")
		require.NoError(t, os.Chmod(root+"/ward", 0o777))
		c.OK("restore", "latest", root, "--source", source, "--delete", "--yes")
		require.EqualValues(t, 0o750, must(os.Stat(root+"/ward")).Mode().Perm(), source)
	}
}
