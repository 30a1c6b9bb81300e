//go:build linux

package restore_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestF248_ADryRunListsANameThatWouldBePartedFromOneNotChosen(t *testing.T) {
	g := newGateways(t)
	name := func(path string) tree.Entry {
		e := g.file(path, []byte("rows"))
		e.Linked, e.Inode = true, 7
		return e
	}
	id := g.save(folder("a", 0o755), name("a/f"), name("a/g"), folder("b", 0o755), name("b/f"))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	for path, want := range map[string][]string{".": nil, "a": {"metadata a/f"}, "b": {"metadata b/f"}} {
		var told []string
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{
			Overwrite: true, DryRun: true, ReadOptions: client.ReadOptions{Paths: []string{path}},
			Changed: func(action client.Action, path string) { told = append(told, string(action)+" "+path) },
		})
		require.NoError(t, err)
		require.Equal(t, want, told, path)
	}
}

func TestF249_AnUnchangedSymlinkIsLeftAlone(t *testing.T) {
	g := newGateways(t)
	link := func(path string) tree.Entry {
		return stamped(tree.Entry{Path: path, Kind: tree.Symlink, Mode: 0o777, Target: "saved"})
	}
	id := g.save(link("same"), link("turned"))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	before, err := os.Lstat(dest + "/same")
	require.NoError(t, err)
	require.NoError(t, os.Remove(dest+"/turned"))
	require.NoError(t, os.Symlink("other", dest+"/turned"))
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	now, err := os.Lstat(dest + "/same")
	require.NoError(t, err)
	require.True(t, os.SameFile(before, now), "an immutable folder would refuse a new one")
	target, _ := os.Readlink(dest + "/turned")
	require.Equal(t, "saved", target)
}
