//go:build unix

package backups

import (
	"encoding/json"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/e2e"
)

func TestC80a_ABackupSaysWhetherItsFoldersCameToRest(t *testing.T) {
	t.Parallel()
	c, folder := e2e.StartCluster(t), t.TempDir()
	e2e.WriteFile(t, folder+"/spool/kept", []byte("kept"))
	var made e2e.Result
	settled := func() bool {
		var result struct{ Settled *bool }
		made = c.Run("backup", folder, "--source", "mail", "--json")
		require.NoError(t, json.Unmarshal([]byte(made.Stdout), &result), made.Stderr)
		return *result.Settled
	}
	require.True(t, settled())
	require.Empty(t, made.Stderr)

	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			assert.NoError(t, os.Mkdir(folder+"/spool/lock", 0o700))
			assert.NoError(t, os.Remove(folder+"/spool/lock"))
		}
	})
	e2e.Eventually(t, "a complete backup that never saw the spool at rest", func() bool { return !settled() && made.Code == 0 })
	require.Contains(t, made.Stderr, "never stopped changing")
}
