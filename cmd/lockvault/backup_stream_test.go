package main

import (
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

	check := watchFile(file)
	require.NoError(t, os.Link(path, path+".1"))
	require.NoError(t, check())
	require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
	require.ErrorIs(t, check(), errInputChanged)
}
