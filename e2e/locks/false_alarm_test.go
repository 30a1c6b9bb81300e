//go:build unix

package locks

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestR30_AFullBackupWithCopiesIsNotUnusualAfterAQuickOne(t *testing.T) {
	t.Parallel()
	c, srv := e2e.StartCluster(t), t.TempDir()
	for i := range uint64(30) {
		for _, folder := range []string{"a", "archive"} {
			e2e.WriteFile(t, filepath.Join(srv, folder, fmt.Sprint(i)), e2e.RandomBytes(i, 3000))
		}
	}
	time.Sleep(4 * time.Second) // until the client trusts the files' times
	for range 20 {
		c.Backup(srv, "ward")
	}
	c.Backup(srv, "ward", "--exclude", "archive")
	c.Backup(srv, "ward")
	var listed []struct{ Unusual bool }
	c.JSON(&listed, "list")
	require.False(t, listed[len(listed)-1].Unusual, "a backup of unchanged files raises no alarm")
}
