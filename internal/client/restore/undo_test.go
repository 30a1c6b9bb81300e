//go:build linux

package restore_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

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
	for name, newDest := range map[string]func(*testing.T) string{
		"on one volume":      func(t *testing.T) string { return t.TempDir() },
		"with a mount":       func(t *testing.T) string { dest := t.TempDir(); mountSmall(t, dest+"/d"); return dest },
		"without hard links": func(t *testing.T) string { dest, _ := mountExFAT(t); return dest },
	} {
		t.Run(name, func(t *testing.T) {
			g, dest, old := newGateways(t), newDest(t), []byte("backup")
			id := g.save(g.file("added", old), folder("d", 0o755), g.file("d/file", old), g.file("d/idle", old), folder("idle", 0o755), g.file("idle/f", old),
				folder("new", 0o755), folder("new/sub", 0o755), g.file("removed", old), folder("wasFile", 0o755), g.file("wasFile/x", old))
			write(t, dest, map[string]string{"d/file": "mine", "d/idle": "mine", "removed/x": "mine", "wasFile": "mine"})
			edits := map[string]string{"added": "edited", "d/file": "edited", "new/sub/made": "edited", "wasFile/x": "edited"}
			ctx, interrupt := context.WithCancel(t.Context())
			after(t, restore.AfterRename, 7, func() {
				write(t, dest, edits)
				require.NoError(t, os.Remove(dest+"/removed"))
				interrupt()
			})
			_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{Overwrite: true})
			require.ErrorIs(t, err, context.Canceled)
			require.ErrorContains(t, err, "part of the backup is in place; run the same restore again")
			for path := range edits {
				requireHolds(t, dest+"/"+path, "edited")
			}
			requireHolds(t, dest+"/d/idle", "backup")

			_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
			require.NoError(t, err)
			require.Equal(t, map[string]string{
				"added": "backup", "d": "/", "d/file": "backup", "d/idle": "backup", "idle": "/", "idle/f": "backup",
				"new": "/", "new/sub": "/", "new/sub/made": "edited", "removed": "backup", "wasFile": "/", "wasFile/x": "backup",
			}, contents(t, dest))
		})
	}
}

func TestAStoppedRestoreIntoAnEmptyFolderResumesAroundWhatWasChanged(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	id := g.save(g.file("a", []byte("backup")), g.file("b", []byte("backup")))
	ctx, interrupt := context.WithCancel(t.Context())
	var placed []string
	after(t, restore.AfterRename, 1, func() {
		placed, _ = filepath.Glob(dest + "/[ab]")
		require.NoError(t, os.WriteFile(placed[0], []byte("edited"), 0))
		interrupt()
	})
	_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, context.Canceled)
	requireHolds(t, dest+"/[ab]", "edited")
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.NoError(t, err)
	want := map[string]string{"a": "backup", "b": "backup"}
	want[filepath.Base(placed[0])] = "edited"
	require.Equal(t, want, contents(t, dest))
}

// A restore is frozen at a rename until its lease has run out, and is interrupted before it hears from a site.
func TestR15_ARenameThatMayHaveMissedItsLeaseIsTakenBackAndLosesNoWrite(t *testing.T) {
	for name, mine := range map[string]map[string]string{
		"into an empty folder": {}, "over a file": {"d": "mine"}, "beside a file": {"other": "mine"},
	} {
		for _, fate := range []string{"resumed", "erased", "emptied"} {
			t.Run(name+" and "+fate, func(t *testing.T) {
				g, dest, options := newGateways(t), t.TempDir(), client.RestoreOptions{Overwrite: len(mine) > 0}
				g.leaseFor.Store(int64(shortLease))
				id := g.save(folder("d", 0o755), g.file("d/log", []byte("backup")))
				write(t, dest, mine)
				ctx, interrupt := context.WithCancel(t.Context())
				var log *os.File
				after(t, restore.AfterRename, 1, func() {
					log, _ = os.OpenFile(dest+"/d/log", os.O_WRONLY|os.O_APPEND, 0)
					write(t, dest, map[string]string{"d/made": "edited"})
					interrupt()
					time.Sleep(2 * shortLease)
				})
				_, err := g.client("").Restore(ctx, id, dest, options)
				require.ErrorIs(t, err, context.Canceled)
				require.NoDirExists(t, dest+"/d")
				for path := range mine {
					requireHolds(t, dest+"/"+path, "mine")
				}
				_, err = log.WriteString(", and a line")
				require.NoError(t, errors.Join(err, log.Close()))

				want := maps.Clone(mine)
				switch fate {
				case "resumed":
					maps.Copy(want, map[string]string{"d": "/", "d/log": "backup, and a line", "d/made": "edited"})
				case "erased":
					g.erase(id)
				case "emptied":
					staged := requireHolds(t, dest+"/"+tree.StagingMark+"*/d/made", "edited")
					require.NoError(t, os.RemoveAll(filepath.Dir(staged)))
					maps.Copy(want, map[string]string{"d": "/", "d/log": "backup"})
				}
				_, err = g.client("").Restore(t.Context(), id, dest, options)
				require.Equal(t, fate == "erased", err != nil, err)
				require.Equal(t, want, contents(t, dest))
			})
		}
	}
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

func TestAWriteIntoAFolderThatAStoppedRestoreHasPlacedIsKept(t *testing.T) {
	var held *os.File
	dest := t.TempDir()
	resume := stopWhileOpen(t, dest, func() (_ *os.File, err error) {
		held, err = os.Open(dest + "/d")
		return held, err
	})
	require.NoError(t, unix.Mkdirat(int(held.Fd()), "made", 0o755))
	resume()
	require.DirExists(t, dest+"/d/made")
	require.EqualValues(t, 0o555, statOf(t, dest+"/d/sub").Mode&0o777)
}

// A file server's client may hold a file by a handle that opens nothing until it writes. So does this descriptor, on any disk.
func TestAStoppedRestoreLosesNoWriteOfAProgramThatReopensAFile(t *testing.T) {
	var held *os.File
	dest := t.TempDir()
	resume := stopWhileOpen(t, dest, func() (_ *os.File, err error) {
		held, err = os.OpenFile(dest+"/d/log", unix.O_PATH, 0)
		return held, err
	})
	log, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", held.Fd()), os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = log.WriteString(", and a line")
	require.NoError(t, errors.Join(err, log.Close()))
	resume()
	requireHolds(t, dest+"/d/log", "backup, and a line")
}

// No call shows a writer on another machine. A descriptor that waits in a socket stands for one here.
func TestAStoppedRestoreLosesNoWriteOfAnotherMachine(t *testing.T) {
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
	_, err = unix.Write(held[0], []byte(", and a line"))
	require.NoError(t, err)
	require.NoError(t, unix.Close(held[0]))
	resume()
	requireHolds(t, dest+"/d/log", "backup, and a line")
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
