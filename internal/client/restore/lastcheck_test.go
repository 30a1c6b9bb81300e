//go:build linux

package restore_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestJ3_ARollbackThatHasBegunToDeleteEndsWhole(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	g.leaseFor.Store(int64(shortLease))
	id := g.save(folder("d", 0o755), folder("d/e", 0o755), g.file("d/e/f", []byte("saved")), g.file("record", []byte("saved")))
	write(t, dest, map[string]string{"d/e/new": "newer", "d/new": "newer", "new/file": "newer", "record": "newer"})
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{
		Delete: true, Confirm: func() error { return nil }, Changed: func(client.Action, string) { g.erase(id) },
	})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"d": "/", "d/e": "/", "d/e/f": "saved", "record": "saved"}, contents(t, dest))
}

func TestJ3_AnErasureInTheSecondRoundPutsBackWhatBothReplaced(t *testing.T) {
	for name, newDest := range map[string]func(*testing.T) string{
		"on one volume": func(t *testing.T) string { return t.TempDir() },
		"with a mount":  func(t *testing.T) string { dest := t.TempDir(); mountSmall(t, dest+"/d"); return dest },
	} {
		for fate, erased := range map[string]bool{" and erased": true, " and kept": false} {
			t.Run(name+fate, func(t *testing.T) {
				g, dest, saved := newGateways(t), newDest(t), []byte("saved")
				g.leaseFor.Store(int64(shortLease))
				entries := []tree.Entry{
					folder("a", 0o755), folder("a/b", 0o755), g.file("a/b/stale", saved),
					folder("d", 0o755), g.file("d/right", saved), g.file("d/stale", saved),
				}
				for i := range entries {
					entries[i].UID, entries[i].GID, entries[i].User, entries[i].Group = uint32(os.Geteuid()), uint32(os.Getegid()), "", ""
				}
				id, options := g.save(entries...), client.RestoreOptions{Overwrite: true}
				_, err := g.client("").Restore(t.Context(), id, dest, options)
				require.NoError(t, err)
				want := contents(t, dest)

				mine := map[string]string{"a/b/stale": "mine", "d/stale": "mine"}
				write(t, dest, mine)
				defer func(was func()) { *restore.AfterRename = was }(*restore.AfterRename)
				renames := 0
				*restore.AfterRename = func() {
					switch renames++; {
					case renames == 1: // a file that was right changes, and so needs a second round
						write(t, dest, map[string]string{"d/right": "mine"})
					case renames == 3 && erased:
						g.erase(id)
					}
				}
				_, err = g.client("").Restore(t.Context(), id, dest, options)
				require.Equal(t, 3, renames)
				if erased {
					require.ErrorIs(t, err, client.NotFound)
					want["a/b/stale"], want["d/stale"], want["d/right"] = "mine", "mine", "mine"
				} else {
					require.NoError(t, err)
				}
				require.Equal(t, want, contents(t, dest))
			})
		}
	}
}

func TestJ3_AnErasurePutsBackWhatWasReplacedTwiceThroughABindMount(t *testing.T) {
	g, dest, saved := newGateways(t), t.TempDir(), []byte("saved")
	g.leaseFor.Store(int64(shortLease))
	id := g.save(folder("export", 0o755), g.file("export/f", saved), folder("home", 0o755), g.file("home/f", saved))
	write(t, dest, map[string]string{"home/f": "newer"})
	require.NoError(t, os.Mkdir(dest+"/export", 0o755))
	if syscall.Mount(dest+"/home", dest+"/export", "", syscall.MS_BIND, "") != nil {
		t.Skip("this needs the right to mount")
	}
	t.Cleanup(func() { _ = syscall.Unmount(dest+"/export", syscall.MNT_DETACH) })
	after(t, restore.AfterRename, 2, func() { g.erase(id) })
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
	require.ErrorIs(t, err, client.NotFound)
	require.Equal(t, map[string]string{"export": "/", "export/f": "newer", "home": "/", "home/f": "newer"}, contents(t, dest))
}
