//go:build linux

package restore_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

// visible is contents without the stagings.
func visible(t *testing.T, dir string) map[string]string {
	t.Helper()
	found := contents(t, dir)
	maps.DeleteFunc(found, func(path, _ string) bool { return strings.Contains(path, ".lockvault-restore-") })
	return found
}

func stagingIn(t *testing.T, dest string) string {
	found, err := filepath.Glob(dest + "/.lockvault-restore-*")
	require.NoError(t, err)
	require.Len(t, found, 1)
	return found[0]
}

func TestASecondRestoreLeavesARunningOneAlone(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/srv")
	id := g.save(g.file("a", []byte("a")), g.file("b", []byte("b")))
	other := newGateways(t)
	other.madeOf("/srv")
	otherID := other.save(other.file("b", []byte("b")))
	g.onceAt(api.Lease.Name, func() {
		require.NoError(t, os.Chmod(stagingIn(t, dest), 0o777)) // as on a volume without modes
		_, err := other.client("").Restore(t.Context(), otherID, dest, client.RestoreOptions{Delete: true})
		require.NoError(t, err)
	})
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true, ReadOptions: client.ReadOptions{Paths: []string{"a"}}})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "a", "b": "b"}, contents(t, dest))
}

func TestARestoreNoticesThatItsStagingWasTouched(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	id := g.save(folder("d", 0o755), g.file("d/a", []byte("a")), g.file("d/b", []byte("b")))
	g.onceAt(api.Lease.Name, func() { require.NoError(t, os.Remove(stagingIn(t, dest)+"/d/a")) })
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorContains(t, err, "removed some of what was staged")
	require.Empty(t, visible(t, dest))

	write(t, stagingIn(t, dest), map[string]string{"stray": "", "d/stray/deep": ""})
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"d": "/", "d/a": "a", "d/b": "b"}, contents(t, dest))
}

func TestARestoreNoticesAFileMissingFromAnyOfManyFolders(t *testing.T) {
	g := newGateways(t)
	var entries []tree.Entry
	for i := range 30 {
		top := fmt.Sprintf("%02d", i)
		entries = append(entries, folder(top, 0o755), folder(top+"/d", 0o755), g.file(top+"/d/f", nil))
	}
	id := g.save(entries...)
	for _, path := range []string{"00/d/f", "17/d", "29/d/f"} {
		dest := t.TempDir()
		g.onceAt(api.Lease.Name, func() { require.NoError(t, os.RemoveAll(stagingIn(t, dest)+"/"+path)) })
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.ErrorContains(t, err, "removed some of what was staged")
	}
}
