//go:build !client

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPasswordFileMayBeSavedByAnyEditor(t *testing.T) {
	for _, saved := range []string{"pass\n", "\ufeffpass\r\n", "\xff\xfep\x00a\x00s\x00s\x00\r\x00\n\x00"} {
		file := filepath.Join(t.TempDir(), "password")
		require.NoError(t, os.WriteFile(file, []byte(saved), 0o600))
		password, _, err := dashboardPassword(file)
		require.NoError(t, err)
		require.Equal(t, "pass", password)
	}
}
