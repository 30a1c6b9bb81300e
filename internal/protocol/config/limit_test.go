package config

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoFileIsWrittenThatCouldNotBeReadBack(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.json")
	require.NoError(t, WriteJSON(path, "small"))
	require.Error(t, WriteJSON(path, strings.Repeat("x", maxFileBytes)))
	_, err := ReadFile(path)
	require.NoError(t, err)
}
