package fssnap

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestF45_AFolderThatWasRemovedAndMadeAgainIsNotHeld(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root holds such folders")
	}
	path := t.TempDir()
	holder, err := os.Open(path)
	require.NoError(t, err)
	defer holder.Close()
	require.True(t, lock(holder))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.False(t, lock(holder))
}
