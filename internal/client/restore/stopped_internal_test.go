package restore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/internal/base/vault"
	"github.com/lockvault/lockvault/internal/client/snapshot"
)

func TestTR7_LaterTriesDoNotMoveTheTimeAtWhichARestoreStopped(t *testing.T) {
	dest, id, first := t.TempDir(), vault.BackupID{1}, time.Unix(1_700_000_000, 0)
	for try := range 3 {
		d, err := prepare(dest, id, snapshot.Selection{""}, false, false)
		require.NoError(t, err)
		require.True(t, d.isRecord(d.prefix+stoppedSuffix))
		d.suspend()
		stopped := first.Add(time.Duration(try) * time.Hour)
		require.NoError(t, os.Chtimes(filepath.Join(dest, d.name), stopped, stopped))
		at, found := StoppedAt(dest, id)
		require.True(t, found)
		require.True(t, at.Equal(first), "try %d: %s", try, at)
	}
}
