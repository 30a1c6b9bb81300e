package restore_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestF11_NothingIsPlacedWithoutTheNoteThatAResumeNeeds(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, volume := newGateways(t), t.TempDir()
	mountSmall(t, volume)
	id := g.save(g.file("a", nil), g.file("b", nil)) // these need no block, but the note does
	require.ErrorIs(t, os.WriteFile(volume+"/filler", make([]byte, 8<<20), 0o600), unix.ENOSPC)
	_, err := g.client("").Restore(t.Context(), id, volume+"/back", client.RestoreOptions{})
	require.ErrorIs(t, err, client.Full)
	require.NoDirExists(t, volume+"/back")

	require.NoError(t, os.Remove(volume+"/filler"))
	_, err = g.client("").Restore(t.Context(), id, volume+"/back", client.RestoreOptions{})
	require.NoError(t, err)
}

func TestF14_AVolumeWithoutInodesForAnAttributeIsFull(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest := newGateways(t), t.TempDir()
	file := g.file("f", nil)
	file.Xattrs = []tree.Xattr{{Name: "user.large", Value: strings.Repeat("x", 60<<10)}}
	mountSmall(t, dest)
	require.NoError(t, unix.Mount("", dest, "", unix.MS_REMOUNT, "size=16m,nr_inodes=16"))
	if unix.Setxattr(dest, "user.large", []byte(file.Xattrs[0].Value), 0) != unix.ENOSPC {
		t.Skip("this tmpfs does not count attributes")
	}
	_, err := g.client("").Restore(t.Context(), g.save(file), dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.Full)
	require.Empty(t, contents(t, dest))
}

func TestF15_AnEntryWithoutATimeIsRestored(t *testing.T) {
	g := newGateways(t)
	file := g.file("f", []byte("f"))
	file.ModTime = time.Time{}
	dest := t.TempDir()
	_, err := g.client("").Restore(t.Context(), g.save(file), dest, client.RestoreOptions{})
	require.NoError(t, err)
	require.Positive(t, statOf(t, dest+"/f").Mtim.Sec)
}

func TestF15_ARealTimeOfYear1IsRestored(t *testing.T) {
	if !asUserWhoMounts(t) {
		return
	}
	g, dest := newGateways(t), t.TempDir()
	mountSmall(t, dest) // a tmpfs holds any time
	file := g.file("f", []byte("f"))
	file.ModTime, file.ChangeTime, file.Inode = time.Time{}, time.Now(), 7
	id := g.save(file)
	for range 2 { // the second restore finds the file with only its time changed
		_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true})
		require.NoError(t, err)
		require.EqualValues(t, file.ModTime.Unix(), statOf(t, dest+"/f").Mtim.Sec)
		require.NoError(t, os.Chtimes(dest+"/f", time.Now(), time.Now()))
	}
}

type fullWriter struct{}

func (fullWriter) Write([]byte) (int, error) { return 0, fmt.Errorf("write: %w", unix.ENOSPC) }

func TestF16_TheDestinationsErrorsHaveAKind(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	id := g.save(g.file("f", []byte("f")))
	write(t, dest, map[string]string{"other": ""})
	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.Failed)
	require.Equal(t, client.Full, client.KindOf(g.client("").WriteTar(t.Context(), fullWriter{}, id, client.ReadOptions{}, nil)))
}
