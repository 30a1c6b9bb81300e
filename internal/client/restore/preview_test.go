//go:build linux

package restore_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
)

func TestADryRunListsNamesThatWouldBeJoinedOrParted(t *testing.T) {
	g := newGateways(t)
	id := g.save(linked(g.file("a", nil), 1), linked(g.file("b", nil), 1), g.file("c", nil), linked(g.file("d", nil), 2), linked(g.file("e", nil), 3))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	listed := func() (paths []string) {
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true, DryRun: true, Changed: func(_ client.Action, path string) {
			paths = append(paths, path)
		}})
		require.NoError(t, err)
		return paths
	}
	require.Empty(t, listed())
	require.NoError(t, os.Remove(dest+"/b"))
	require.NoError(t, os.Remove(dest+"/e"))
	require.NoError(t, os.Link(dest+"/c", dest+"/b"))
	require.NoError(t, os.Link(dest+"/d", dest+"/e"))
	require.Equal(t, []string{"", "b", "c", "e"}, listed())
}

func TestADryRunForeseesWhatCannotBeChanged(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.madeOf("/srv")
	mountSmall(t, dest+"/fixed")
	write(t, dest, map[string]string{"bound": "", "other": "today"})
	require.NoError(t, syscall.Mount(dest+"/other", dest+"/bound", "", syscall.MS_BIND, ""))
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(dest+"/bound", 0)) })
	told, err := g.rollBack(t, g.save(g.file("bound", []byte("saved"))), dest, client.RestoreOptions{Overwrite: true})
	require.Error(t, err)
	require.Equal(t, []string{"miss bound"}, told)

	require.NoError(t, syscall.Mount("", dest+"/fixed", "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	told, err = g.rollBack(t, g.save(folder("fixed", 0o755), g.file("fixed/f", nil)), dest, client.RestoreOptions{Overwrite: true})
	require.Error(t, err)
	require.Equal(t, []string{"miss fixed"}, told)

	told = nil
	_, err = g.client("").Restore(t.Context(), g.save(g.file("f", nil)), dest+"/fixed", client.RestoreOptions{DryRun: true, Changed: func(_ client.Action, path string) {
		told = append(told, path)
	}})
	require.ErrorContains(t, err, "may not be written to")
	require.Contains(t, told, "f")
}

func TestAFolderWithASocketDoesNotGiveWay(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	require.NoError(t, os.Mkdir(dest+"/run", 0o755))
	require.NoError(t, unix.Mknod(dest+"/run/socket", unix.S_IFSOCK|0o600, 0))
	_, err := g.client("").Restore(t.Context(), g.save(g.file("run", nil)), dest, client.RestoreOptions{Overwrite: true})
	require.ErrorContains(t, err, "run/socket")
}
