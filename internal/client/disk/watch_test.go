package disk

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAChangeOfContentFailsAFileOnStandardInput(t *testing.T) {
	path := t.TempDir() + "/dump"
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()

	stream, held, err := Watch(t.Context(), file)
	require.NoError(t, err)
	_, err = io.ReadAll(stream)
	require.NoError(t, err)
	require.NoError(t, os.Link(path, path+".1"))
	require.True(t, held())
	require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
	require.False(t, held())
}
