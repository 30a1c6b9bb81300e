//go:build linux

package restore_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
	t.Run("while it is interrupted", func(t *testing.T) {
		ctx, interrupt := context.WithCancel(t.Context())
		after(t, restore.AfterRename, 2, interrupt)
		resumes(t, kills(ctx, t, newDir(t), client.RestoreOptions{}), client.RestoreOptions{}, saved)
	})
	t.Run("on the way to a chosen path", func(t *testing.T) {
		dest, options := newDir(t), client.RestoreOptions{Overwrite: true, ReadOptions: client.ReadOptions{Paths: []string{"a/f"}}}
		write(t, dest, map[string]string{"a/f": "mine"})
		require.NoError(t, os.Chmod(dest+"/a", 0o550))
		resumes(t, kills(t.Context(), t, dest, options), options, map[string]uint32{"a": 0o550})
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

func TestASlipIsOnTheDiskWhileItsFolderIsUnlocked(t *testing.T) {
	dirtyPages := func(path string) uint64 {
		file, err := os.Open(path)
		require.NoError(t, err)
		defer file.Close()
		var pages unix.Cachestat_t
		if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
			t.Skip("this kernel does not count dirty pages:", err)
		}
		return pages.Dirty
	}
	g, dest, probe := newGateways(t), t.TempDir(), t.TempDir()+"/synced"
	require.NoError(t, exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+probe, "count=1", "conv=fsync").Run())
	if os.Geteuid() == 0 || dirtyPages(probe) > 0 {
		t.Skip("root unlocks no folder, and memory has no clean pages")
	}
	t.Cleanup(func() { _ = os.Chmod(dest+"/a", 0o700) })
	var dirty []uint64
	defer func(was func()) { *restore.BeforeRelocking = was }(*restore.BeforeRelocking)
	*restore.BeforeRelocking = func() {
		slips, _ := filepath.Glob(dest + "/*/*.unlocked-*")
		for _, slip := range slips {
			dirty = append(dirty, dirtyPages(slip))
		}
	}
	_, err := g.client("").Restore(t.Context(), g.save(folder("a", 0o555)), dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, []uint64{0}, slices.Compact(dirty))
}

// The slips have gone with the hidden folder, whose removal needs a destination that is unlocked.
func TestAReadOnlyDestinationGetsTheBackupsModeOrIsRefused(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest, image := newGateways(t), t.TempDir(), t.TempDir()
	t.Cleanup(func() { _, _ = os.Chmod(dest, 0o700), os.Chmod(image, 0o700) })
	write(t, dest, map[string]string{"f": "mine"})
	require.NoError(t, os.Chmod(dest, 0o555))
	id := g.saveUnder(folder("", 0o550), g.file("f", []byte("f")))
	for _, dryRun := range []bool{true, false} {
		options := client.RestoreOptions{Overwrite: true, DryRun: dryRun, ReadOptions: client.ReadOptions{Paths: []string{"f"}}}
		_, err := g.client("").Restore(t.Context(), id, dest, options)
		require.ErrorContains(t, err, "make it writable first")
	}
	require.Equal(t, map[string]string{"f": "mine"}, contents(t, dest))
	require.EqualValues(t, 0o555, statOf(t, dest).Mode&0o777)

	write(t, image, map[string]string{"f": "f"}) // as a kill at the very end leaves it
	for _, into := range []string{dest, image} {
		_, err := g.client("").Restore(t.Context(), id, into, client.RestoreOptions{Overwrite: true})
		require.NoError(t, err)
		require.EqualValues(t, 0o550, statOf(t, into).Mode&0o777)
	}
}

func TestAFolderStaysLockedWhileThereIsNoRoomForItsSlip(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest)
	id := g.save(folder("a", 0o555), folder("b", 0o555))
	after(t, restore.AfterRename, 1, func() {
		require.ErrorIs(t, os.WriteFile(dest+"/filler", make([]byte, 8<<20), 0o600), unix.ENOSPC)
		after(t, restore.BeforeRelocking, 1, func() { t.Error("a folder was unlocked without a slip") })
	})
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.Full)
	*restore.BeforeRelocking = func() {}
	require.NoError(t, os.Remove(dest+"/filler"))
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "/", "b": "/"}, contents(t, dest))
}
