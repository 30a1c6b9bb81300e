//go:build linux

package restore_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/needtest"
)

// mountExFAT returns a volume that folds case and has private folders, as a Mac's does.
// The kernel caches each spelling apart, until remount.
func mountExFAT(t *testing.T) (dir string, remount func()) {
	dir = t.TempDir()
	var loop string
	mount := func(makeImage string) error {
		device, err := exec.CommandContext(t.Context(), "sh", "-c", makeImage+` && losetup -f --show $1`, "sh", filepath.Join(t.TempDir(), "image"), loop).Output()
		if err != nil {
			return err
		}
		attached := strings.TrimSpace(string(device))
		t.Cleanup(func() { assert.NoError(t, exec.Command("losetup", "-d", attached).Run()) })
		loop = attached
		return exec.CommandContext(t.Context(), "mount.exfat-fuse", "-o", "umask=077", loop, dir).Run()
	}
	needtest.Programs(t, "mount.exfat-fuse", "mkfs.exfat")
	if mount(`truncate -s 20M $1 && mkfs.exfat $1 >/dev/null`) != nil {
		t.Skip("this needs root, loop devices and FUSE")
	}
	t.Cleanup(func() { assert.NoError(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	// It mounts a copy. Any mount namespace that was made meanwhile keeps the first alive, and the same device would get its cache back.
	return dir, func() {
		require.NoError(t, syscall.Unmount(dir, 0))
		require.NoError(t, mount(`cp --sparse=always $2 $1`))
	}
}

func TestDeleteKnowsOtherSpellings(t *testing.T) {
	g := newGateways(t)
	dest, remount := mountExFAT(t)
	g.madeOf("/share").Exclude = raw("Cache")
	id := g.save(folder("Docs", 0o700), g.file("Docs/thesis", []byte("thesis")))
	write(t, dest, map[string]string{"DOCS/thesis": "today", "DOCS/new": "", "cache/blob": "excluded"})
	told, err := g.rollBack(t, id, dest, client.RestoreOptions{Delete: true})
	require.NoError(t, err)
	require.Equal(t, []string{"delete Docs/new", "spare cache"}, told)
	remount()
	require.Equal(t, map[string]string{"DOCS": "/", "DOCS/thesis": "thesis", "cache": "/", "cache/blob": "excluded"}, contents(t, dest))
}

func TestTwoSpellingsNeverPassForOneFile(t *testing.T) {
	g := newGateways(t)
	dest, remount := mountExFAT(t)
	upper, lower := g.file("MARK.h", []byte("UPPER CASE, THE LONGER ONE")), g.file("mark.h", []byte("lower"))
	upper.Mode, upper.ModTime = 0o700, savedTime.Truncate(2e9) // so that it can be kept
	id := g.save(upper, lower)
	interrupt(t, g, id, dest)
	for _, options := range []client.RestoreOptions{{}, {Overwrite: true}, {Overwrite: true, ReadOptions: client.ReadOptions{Paths: []string{"mark.h"}}}} {
		result, err := g.client("").Restore(t.Context(), id, dest, options)
		require.Error(t, err)
		require.EqualValues(t, 1, result.Missed)
		remount()
		require.Equal(t, map[string]string{"MARK.h": "UPPER CASE, THE LONGER ONE"}, contents(t, dest))
	}
}

func TestFilesRestoredThroughFUSEAreOnTheDisk(t *testing.T) {
	needtest.Program(t, "bindfs")
	g, disk, dest := newGateways(t), t.TempDir(), t.TempDir()
	if exec.CommandContext(t.Context(), "bindfs", disk, dest).Run() != nil {
		t.Skip("this needs the right to mount")
	}
	t.Cleanup(func() { assert.NoError(t, exec.Command("fusermount", "-uz", dest).Run()) })
	var entries []tree.Entry
	for i := range 100 {
		entries = append(entries, g.file(fmt.Sprint(i), random(byte(i), 5000)))
	}
	id := g.save(entries...)
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	requireWritten(t, disk, entries)

	// Files that are right already are left alone, but whoever wrote them may not have synced them.
	for i, e := range entries {
		file, err := os.OpenFile(filepath.Join(dest, e.Path), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = file.Write(random(byte(i), 5000))
		require.NoError(t, errors.Join(err, file.Close(), os.Chtimes(file.Name(), savedTime, savedTime)))
	}
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.NoError(t, err)
	requireWritten(t, disk, entries)
}

func requireWritten(t *testing.T, disk string, entries []tree.Entry) {
	for _, e := range entries {
		file, err := os.Open(filepath.Join(disk, e.Path))
		require.NoError(t, err)
		var pages unix.Cachestat_t
		err = unix.Cachestat(uint(file.Fd()), new(unix.CachestatRange), &pages, 0)
		if require.NoError(t, file.Close()); err != nil {
			t.Skip("this kernel does not say which pages are unwritten")
		}
		require.Zero(t, pages.Dirty+pages.Writeback, e.Path)
	}
}
