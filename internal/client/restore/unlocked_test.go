//go:build linux

package restore_test

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
)

func TestAResumeLocksTheFoldersThatAKillLeftUnlocked(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root unlocks no folder")
	}
	g := newGateways(t)
	id := g.save(folder("a", 0o555), g.file("a/f", []byte("f")), folder("b", 0o500), g.file("b/f", []byte("f")))
	newDir := func(t *testing.T) string {
		dir := t.TempDir()
		t.Cleanup(func() { _ = exec.Command("chmod", "-R", "u+rwx", dir).Run() })
		return dir
	}
	// kills returns what a kill would leave at each moment that a folder is unlocked.
	kills := func(ctx context.Context, t *testing.T, dest string, options client.RestoreOptions) (images []string) {
		defer func(was func()) { *restore.BeforeRelocking = was }(*restore.BeforeRelocking)
		*restore.BeforeRelocking = func() {
			if len(restore.Staged(dest)) > 0 {
				images = append(images, newDir(t))
				require.NoError(t, exec.CommandContext(t.Context(), "/bin/cp", "-a", dest+"/.", images[len(images)-1]).Run())
			}
		}
		_, err := g.client("").Restore(ctx, id, dest, options)
		require.ErrorIs(t, err, ctx.Err())
		require.NotEmpty(t, images)
		return images
	}
	resumes := func(t *testing.T, images []string, options client.RestoreOptions, want map[string]uint32) {
		for _, image := range images {
			_, err := g.client("").Restore(t.Context(), id, image, options)
			require.NoError(t, err)
			for path, mode := range want {
				require.Equal(t, mode, statOf(t, image+"/"+path).Mode&0o777, path)
			}
		}
	}
	saved := map[string]uint32{"a": 0o555, "b": 0o500}
	t.Run("while it places", func(t *testing.T) {
		resumes(t, kills(t.Context(), t, newDir(t), client.RestoreOptions{}), client.RestoreOptions{}, saved)
	})
	t.Run("while it takes back", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		after(t, restore.AfterRename, 2, interrupt)
		resumes(t, kills(ctx, t, newDir(t), client.RestoreOptions{}), client.RestoreOptions{}, saved)
	})
	t.Run("on the way to a chosen path", func(t *testing.T) {
		dest, options := newDir(t), client.RestoreOptions{Overwrite: true, ReadOptions: client.ReadOptions{Paths: []string{"a/f"}}}
		write(t, dest, map[string]string{"a/f": "mine"})
		require.NoError(t, os.Chmod(dest+"/a", 0o550))
		require.NoError(t, os.Chmod(dest, 0o510))
		resumes(t, kills(t.Context(), t, dest, options), options, map[string]uint32{"a": 0o550, ".": 0o510})
	})
	t.Run("but not one that its owner has unlocked", func(t *testing.T) {
		images := kills(t.Context(), t, newDir(t), client.RestoreOptions{})
		image, unlocked := images[len(images)-1], 0
		want := map[string]uint32{}
		for path, mode := range saved {
			if want[path] = mode; statOf(t, image+"/"+path).Mode&0o777 == mode {
				want[path], unlocked = mode|0o700, unlocked+1
				require.NoError(t, os.Chmod(image+"/"+path, os.FileMode(want[path])))
			}
		}
		require.Equal(t, 1, unlocked)
		resumes(t, []string{image}, client.RestoreOptions{}, want)
	})
}
