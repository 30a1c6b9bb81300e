package fssnap

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/windows"

	"github.com/lockvault/lockvault/internal/tools/needtest"
)

func TestOnWindowsAShadowCopyHasALockedFileAsItWas(t *testing.T) {
	needtest.RealWindows(t)
	folder := t.TempDir()
	locked, err := holdRecord(filepath.Join(folder, "mail"), windows.CREATE_NEW)
	require.NoError(t, err)
	defer locked.Close()
	_, err = locked.WriteString("before")
	require.NoError(t, err)
	snapshot, err := Take(folder, false, func(err error) { t.Error(err) })
	require.NoError(t, err)
	_, err = locked.WriteString(", after")
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(snapshot.Path, "mail"))
	require.NoError(t, snapshot.Remove())
	require.NoError(t, err)
	require.Equal(t, "before", string(content))
	require.NoDirExists(t, snapshot.Path)
}
