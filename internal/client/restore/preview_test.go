//go:build linux

package restore_test

import (
	"encoding/binary"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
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

func TestADryRunSeesTheAttributesOfASpecialFile(t *testing.T) {
	g := newGateways(t)
	id := g.save(stamped(tree.Entry{Path: "pipe", Kind: tree.FIFO, Mode: 0o660}))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	foretold := func() (actions []client.Action) {
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{
			Overwrite: true, DryRun: true, Changed: func(action client.Action, _ string) { actions = append(actions, action) },
		})
		require.NoError(t, err)
		return actions
	}
	require.Empty(t, foretold())
	mode := statOf(t, dest+"/pipe").Mode
	acl := []byte{2, 0, 0, 0}
	for _, entry := range [][2]uint32{{0x01, mode >> 6}, {0x02, 4}, {0x04, 0}, {0x10, mode >> 3}, {0x20, mode}} { // one more user, and the same mode
		acl = binary.LittleEndian.AppendUint32(append(acl, byte(entry[0]), 0, byte(entry[1]&7), 0), uint32(os.Getuid()))
	}
	if unix.Lsetxattr(dest+"/pipe", tree.AccessACL, acl, 0) != nil {
		t.Skip("this file system has no ACLs")
	}
	require.Equal(t, []client.Action{client.Adjusted}, foretold())
}
