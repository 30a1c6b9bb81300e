//go:build linux

package restore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
	"github.com/lockvault/lockvault/internal/tools/knowntest"
)

// after has a test act once, when a hook is reached for the nth time.
func after(t *testing.T, hook *func(), n int, act func()) {
	was := *hook
	t.Cleanup(func() { *hook = was })
	*hook = func() {
		if n--; n == 0 {
			act()
		}
	}
}

func requireHolds(t *testing.T, pattern, want string) (path string) {
	t.Helper()
	paths, _ := filepath.Glob(pattern)
	require.Len(t, paths, 1, pattern)
	got, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, want, string(got), pattern)
	return paths[0]
}

func TestAStoppedOverwriteKeepsWhatProgramsWroteMeanwhile(t *testing.T) {
	long := strings.Repeat("é", 125)
	for name, newDest := range map[string]func(*testing.T) string{
		"on one volume":      func(t *testing.T) string { return t.TempDir() },
		"with a mount":       func(t *testing.T) string { dest := t.TempDir(); mountSmall(t, dest+"/d"); return dest },
		"without hard links": func(t *testing.T) string { dest, _ := mountExFAT(t); return dest },
	} {
		t.Run(name, func(t *testing.T) {
			g, dest, old := newGateways(t), newDest(t), []byte("backup")
			id := g.save(g.file("added", old), folder("d", 0o755), g.file("d/file", old), g.file("d/idle", old), folder("idle", 0o755), g.file("idle/f", old),
				folder("new", 0o755), folder("new/sub", 0o755), g.file("removed", old), folder("wasFile", 0o755), g.file("wasFile/x", old), g.file(long, old))
			write(t, dest, map[string]string{"d/file": "mine", "d/idle": "mine", "removed/x": "mine", "wasFile": "mine", long: "mine"})
			ctx, interrupt := context.WithCancel(t.Context())
			after(t, restore.AfterRename, 8, func() {
				write(t, dest, map[string]string{"added": "edited", "d/file": "edited", "new/sub/made": "edited", "wasFile/x": "edited", long: "edited"})
				require.NoError(t, os.Remove(dest+"/removed"))
				interrupt()
			})
			_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{Overwrite: true})
			require.ErrorIs(t, err, context.Canceled)
			for _, path := range []string{"d/file", "d/idle", "removed/x", "wasFile", long} {
				requireHolds(t, dest+"/"+path, "mine")
			}
			require.NoDirExists(t, dest+"/idle")
			requireHolds(t, dest+"/added", "edited")
			require.ErrorContains(t, err, `"added"`)
			require.ErrorContains(t, err, filepath.Base(requireHolds(t, dest+"/d/file.*", "edited")))

			_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
			require.NoError(t, err)
			for _, path := range []string{"added", "d/file", "d/idle", "idle/f", "removed", "wasFile/x", long} {
				requireHolds(t, dest+"/"+path, "backup")
			}
			for _, pattern := range []string{"d/*-changed-*", "new/sub/made", "wasFile.*/x", "é*-changed-*"} {
				requireHolds(t, dest+"/"+pattern, "edited")
			}
		})
	}
}

func TestAStoppedRestoreKeepsAWriteThatComesAsItTakesTheFileBack(t *testing.T) {
	for name, mine := range map[string]map[string]string{"d/f": nil, "d/f.*": {"d/f": "mine"}} {
		g, dest := newGateways(t), t.TempDir()
		write(t, dest, mine)
		ctx, interrupt := context.WithCancel(t.Context())
		after(t, restore.AfterRename, 1, interrupt)
		after(t, restore.BeforeTakingBack, 1, func() { write(t, dest, map[string]string{"d/f": "edited"}) })
		_, err := g.client("").Restore(ctx, g.save(folder("d", 0o755), g.file("d/f", []byte("backup"))), dest, client.RestoreOptions{Overwrite: true})
		require.ErrorIs(t, err, context.Canceled)
		requireHolds(t, dest+"/"+name, "edited")
	}
}

func TestAStoppedRestoreIntoAnEmptyFolderResumesAroundWhatWasChanged(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	id := g.save(g.file("a", []byte("backup")), g.file("b", []byte("backup")))
	ctx, interrupt := context.WithCancel(t.Context())
	after(t, restore.AfterRename, 2, func() { write(t, dest, map[string]string{"a": "edited"}); interrupt() })
	_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, context.Canceled)
	require.NoFileExists(t, dest+"/b")
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	requireHolds(t, dest+"/a", "edited")
	requireHolds(t, dest+"/b", "backup")
}

func TestR15_AnErasureTakesBackEvenWhatWasChangedAndNamesIt(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.leaseFor.Store(int64(shortLease))
	id := g.save(g.file("added", []byte("erased")), g.file("file", []byte("erased")))
	write(t, dest, map[string]string{"file": "mine"})
	before := contents(t, dest)
	after(t, restore.AfterRename, 2, func() {
		write(t, dest, map[string]string{"added": "erased, and more", "file": "erased, and more"})
		g.erase(id)
	})
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.ErrorIs(t, err, client.NotFound)
	require.Equal(t, before, contents(t, dest))
	require.ErrorContains(t, err, `"added"`)
	require.ErrorContains(t, err, `"file"`)
}

func TestWhatWasReplacedOutlastsAnUndoingThatFails(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.leaseFor.Store(int64(shortLease))
	id := g.save(g.file("file", []byte("erased")))
	write(t, dest, map[string]string{"file": "mine"})
	after(t, restore.AfterRename, 1, func() { // no file can be renamed over a folder
		require.NoError(t, os.Remove(dest+"/file"))
		require.NoError(t, os.Mkdir(dest+"/file", 0o755))
		g.erase(id)
	})
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.ErrorIs(t, err, client.NotFound)
	require.ErrorContains(t, err, filepath.Base(requireHolds(t, dest+"/"+tree.StagingMark+"*/*.old-*", "mine")))
}

// stopWhileOpen stops a restore while a program holds something that it has placed.
func stopWhileOpen(t *testing.T, dest string, hold func() (*os.File, error)) (resume func()) {
	g := newGateways(t)
	id := g.save(folder("d", 0o755), g.file("d/log", []byte("backup")), folder("d/sub", 0o555))
	ctx, interrupt := context.WithCancel(t.Context())
	after(t, restore.AfterRename, 1, func() {
		held, err := hold()
		require.NoError(t, err)
		t.Cleanup(func() { _ = held.Close() })
		interrupt()
	})
	_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, context.Canceled)
	return func() {
		result, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, result.Bytes, result.ReusedBytes)
	}
}

func TestAStoppedRestoreLeavesAFileThatIsOpenForWriting(t *testing.T) {
	for name, newDest := range map[string]func(*testing.T) string{
		"on a local disk": func(t *testing.T) string { return t.TempDir() },
		"on FUSE":         func(t *testing.T) string { dest, _ := mountExFAT(t); return dest },
	} {
		t.Run(name, func(t *testing.T) {
			var log *os.File
			dest := newDest(t)
			resume := stopWhileOpen(t, dest, func() (_ *os.File, err error) {
				log, err = os.OpenFile(dest+"/d/log", os.O_WRONLY|os.O_APPEND, 0)
				return log, err
			})
			_, err := log.WriteString(", and a line")
			require.NoError(t, err)
			resume()
			requireHolds(t, dest+"/d/log", "backup, and a line")
		})
	}
}

func TestAWriteIntoAFolderThatWasTakenBackIsKeptOrFails(t *testing.T) {
	for _, path := range []string{"d", "d/sub"} {
		for _, duringUndo := range []bool{false, true} {
			var held *os.File
			dest, written := t.TempDir(), false
			t.Cleanup(func() { _ = os.Chmod(dest+"/d/sub", 0o700) })
			put := func() { written = unix.Mkdirat(int(held.Fd()), "made", 0o755) == nil }
			if duringUndo {
				after(t, restore.BeforeRemovingFolder, 1, put)
			}
			resume := stopWhileOpen(t, dest, func() (_ *os.File, err error) {
				held, err = os.Open(dest + "/" + path)
				return held, err
			})
			if !duringUndo {
				put()
			}
			resume()
			_, err := os.Stat(dest + "/" + path + "/made")
			require.Equal(t, []bool{duringUndo, duringUndo}, []bool{written, err == nil}, path)
		}
	}
}

func TestAFolderThatReturnsWithALateWriteKeepsItsMetadata(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	entries := []tree.Entry{folder("d", 0o2775), folder("d/idle", 0o555), g.file("d/idle/f", nil), folder("d/sub", 0o751)}
	for i := range entries {
		if entries[i].Xattrs = []tree.Xattr{{Name: "user.a", Value: "1"}, {Name: "user.empty"}}; os.Geteuid() == 0 {
			entries[i].UID, entries[i].GID, entries[i].User, entries[i].Group = 1234, 1235, "", ""
		}
	}
	look := func() (all []any) {
		for _, path := range []string{"d", "d/idle", "d/sub"} {
			found, names := statOf(t, dest+"/"+path), make([]byte, 100)
			size, _ := unix.Listxattr(dest+"/"+path, names)
			all = append(all, found.Mode, found.Uid, found.Gid, size)
		}
		return append(all, statOf(t, dest+"/d/idle").Mtim)
	}
	t.Cleanup(func() { _ = os.Chmod(dest+"/d/idle", 0o700) })
	var held *os.File
	var want []any
	id := g.save(entries...)
	ctx, interrupt := context.WithCancel(t.Context())
	after(t, restore.AfterRename, 1, func() {
		held, _ = os.Open(dest + "/d")
		want = look()
		interrupt()
	})
	after(t, restore.BeforeRemovingFolder, 1, func() {
		require.NoError(t, unix.Mkdirat(int(held.Fd()), "made", 0o755))
		require.NoError(t, held.Close())
	})
	_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, context.Canceled)
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.DirExists(t, dest+"/d/made")
	require.Equal(t, want, look())
}

func TestAFolderThatCannotBeRehousedReturnsWithItsLateWrites(t *testing.T) {
	defer func(was func() error) { *restore.BeforeMakingFolder = was }(*restore.BeforeMakingFolder)
	g := newGateways(t)
	id := g.save(folder("d", 0o755), folder("d/a", 0o751), g.file("d/a/f", []byte("a")), folder("d/b", 0o750), g.file("d/b/f", []byte("b")), g.file("d/f", []byte("f")))
	for room := range 3 {
		var held *os.File
		dest := t.TempDir()
		ctx, interrupt := context.WithCancel(t.Context())
		after(t, restore.AfterRename, 1, func() { held, _ = os.Open(dest + "/d"); interrupt() })
		*restore.BeforeMakingFolder = func() error {
			if room--; room >= 0 {
				return nil
			}
			require.NoError(t, unix.Mkdirat(int(held.Fd()), "during", 0o755))
			return unix.ENOSPC
		}
		_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorContains(t, err, `is kept as "d"`)
		require.NoError(t, unix.Mkdirat(int(held.Fd()), "later", 0o755))
		require.NoError(t, held.Close())
		_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"d": "/", "d/a": "/", "d/a/f": "a", "d/b": "/", "d/b/f": "b", "d/f": "f", "d/during": "/", "d/later": "/"}, contents(t, dest))
		require.Equal(t, []uint32{0o751, 0o750}, []uint32{statOf(t, dest+"/d/a").Mode & 0o777, statOf(t, dest+"/d/b").Mode & 0o777})
	}
}

// A file server's client may hold a file by a handle that opens nothing until it writes. So does this descriptor, on any disk.
func TestKnownBug_C41_AProgramReopensAFileThatWasTakenBack(t *testing.T) {
	var held *os.File
	dest := t.TempDir()
	resume := stopWhileOpen(t, dest, func() (_ *os.File, err error) {
		held, err = os.OpenFile(dest+"/d/log", unix.O_PATH, 0)
		return held, err
	})
	log, refused := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", held.Fd()), os.O_WRONLY|os.O_APPEND, 0)
	if refused == nil {
		_, refused = log.WriteString(", and a line")
		require.NoError(t, log.Close())
	}
	resume()
	content, err := os.ReadFile(dest + "/d/log")
	require.NoError(t, err)
	knowntest.Expect(t, refused != nil || string(content) == "backup, and a line", "a stopped restore loses nothing that a program writes")
}

// No call shows a writer on another machine. A descriptor that waits in a socket stands for one here.
func TestKnownBug_C41_AnotherMachineWritesLaterToAFileThatWasTakenBack(t *testing.T) {
	dest, _ := mountExFAT(t)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	require.NoError(t, err)
	defer func() { _, _ = unix.Close(pair[0]), unix.Close(pair[1]) }()
	resume := stopWhileOpen(t, dest, func() (*os.File, error) {
		log, err := os.OpenFile(dest+"/d/log", os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		require.NoError(t, unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(int(log.Fd())), nil, 0))
		return log, log.Close()
	})
	control := make([]byte, unix.CmsgSpace(4))
	_, _, _, _, err = unix.Recvmsg(pair[1], make([]byte, 1), control, 0) //nolint:dogsled // only the descriptor matters
	require.NoError(t, err)
	messages, err := unix.ParseSocketControlMessage(control)
	require.NoError(t, err)
	held, err := unix.ParseUnixRights(&messages[0])
	require.NoError(t, err)
	_, refused := unix.Write(held[0], []byte(", and a line"))
	require.NoError(t, unix.Close(held[0]))
	resume()
	log, err := os.ReadFile(dest + "/d/log")
	require.NoError(t, err)
	knowntest.Expect(t, refused != nil || string(log) == "backup, and a line", "a stopped restore loses nothing that a program writes")
}

// A kill after the hidden folder has gone leaves just what a finished restore does.
func TestKnownBug_C42_ARestoreIsKilledJustBeforeItExits(t *testing.T) {
	g := newGateways(t)
	id := g.save(g.file("file", []byte("backup")))
	dest, err := restoreTo(t, g.client(""), id, client.RestoreOptions{})
	require.NoError(t, err)
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	if err != nil {
		require.ErrorIs(t, err, restore.ErrNotEmpty)
	}
	knowntest.Expect(t, err == nil, "after a kill, the same command resumes")
}
