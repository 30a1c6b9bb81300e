//go:build linux

package restore_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestARestoreKilledDuringItsRenamesIsFinishedByTheSameCall(t *testing.T) {
	g := newGateways(t)
	var entries []tree.Entry
	for _, name := range []string{"a", "b", "c"} {
		entries = append(entries, folder(name, 0o755), g.file(name+"/f", []byte(name)))
	}
	id, c := g.save(entries...), g.client("")
	var images []string
	defer func(was func()) { *restore.AfterRename = was }(*restore.AfterRename)
	dest := filepath.Join(t.TempDir(), "dest")
	image := func(of string) string {
		path := filepath.Join(t.TempDir(), "image")
		require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", of, path).Run())
		return path
	}
	*restore.AfterRename = func() { images = append(images, image(dest)) }
	whole, err := c.Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	*restore.AfterRename = func() {}
	require.Len(t, images, 3)
	want := contents(t, dest)
	finishes := func(path string, options client.RestoreOptions) {
		t.Helper()
		result, err := c.Restore(t.Context(), id, path, options)
		require.NoError(t, err)
		require.Equal(t, []uint64{whole.Files, whole.Bytes}, []uint64{result.Files, result.Bytes})
		require.Equal(t, want, contents(t, path))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.EqualValues(t, 0o751, info.Mode().Perm())
	}
	placed := func(in string) []string {
		found, err := filepath.Glob(in + "/[abc]")
		require.NoError(t, err)
		return found
	}
	for _, path := range images {
		finishes(image(path), client.RestoreOptions{})
		finishes(image(path), client.RestoreOptions{Overwrite: true})
	}

	emptied := image(images[0])
	require.NoError(t, os.RemoveAll(placed(emptied)[0]))
	finishes(emptied, client.RestoreOptions{})

	for _, change := range []func(in string) error{
		func(in string) error { return os.RemoveAll(placed(in)[0]) },
		func(in string) error { return os.WriteFile(in+"/mine", nil, 0o600) },
	} {
		changed := image(images[1])
		require.NoError(t, change(changed))
		_, err = c.Restore(t.Context(), id, changed, client.RestoreOptions{})
		require.ErrorContains(t, err, "not empty")
	}

	edited := image(images[1])
	file := placed(edited)[0] + "/f"
	require.NoError(t, os.WriteFile(file, []byte("new work"), 0o600))
	_, err = c.Restore(t.Context(), id, edited, client.RestoreOptions{})
	require.NoError(t, err)
	kept, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Equal(t, "new work", string(kept), "nothing is replaced without Overwrite")
}
