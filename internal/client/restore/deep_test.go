//go:build linux

package restore_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestF123_EachFolderThatIsMadeForTheDestinationIsSynced(t *testing.T) {
	g, top, synced := newGateways(t), t.TempDir(), 0
	*restore.AfterSyncingAbove = func() { synced++ }
	defer func() { *restore.AfterSyncingAbove = func() {} }()
	syncsFor := func(dest string) int {
		synced = 0
		_, err := g.client("").Restore(t.Context(), g.save(g.file("a", nil)), top+dest, client.RestoreOptions{})
		require.NoError(t, err)
		return synced
	}
	one := syncsFor("/one")
	require.NotZero(t, one)
	require.Equal(t, one+2, syncsFor("/three/new/folders"))
}

func TestF124_DeepFoldersAreRestoredUnderALowLimitOnOpenFiles(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	var entries []tree.Entry
	for path := "d"; len(path) < 400; path += "/d" {
		entries = append(entries, folder(path, 0o755), g.file(path+"/f", fmt.Append(nil, len(path))))
	}
	id := g.save(entries...)
	limitFiles(t, 128)
	result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 200, result.Files)
}
