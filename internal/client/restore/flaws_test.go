//go:build linux

package restore_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/formats/tree"
)

func TestAFileOfAnUnknownUserNeverGoesToTheHolderOfItsNumber(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root gives files away")
	}
	g, dest := newGateways(t), t.TempDir()
	e := g.file("private", []byte("ana's"))
	e.User, e.UID, e.Group, e.GID, e.Mode = "nobody-of-this-name", 1, "no-group-of-this-name", 1, 0o640
	id := g.save(e)
	for _, options := range []client.RestoreOptions{{DryRun: true}, {}, {Overwrite: true}} {
		_, err := g.client("").Restore(t.Context(), id, dest, options)
		require.ErrorIs(t, err, client.ErrPathsMissed)
		require.ErrorContains(t, err, `"private": user nobody-of-this-name is unknown here`)
	}
	require.Equal(t, []uint32{0, 0}, []uint32{statOf(t, dest+"/private").Uid, statOf(t, dest+"/private").Gid})

	_, err := g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{Overwrite: true, NumericOwners: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, statOf(t, dest+"/private").Uid)
}

func TestAResumeStillFailsForMetadataThatAnEarlierTryWasRefused(t *testing.T) {
	g, dest := newGateways(t), t.TempDir()
	e := g.file("f", nil)
	e.Xattrs = []tree.Xattr{{Name: tree.AccessACL, Value: "no file system takes this"}}
	id := g.save(e)
	ctx, interrupt := context.WithCancel(t.Context())
	after(t, restore.AfterRename, 1, interrupt)
	_, err := g.client("").Restore(ctx, id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, context.Canceled)
	_, err = g.client("").Restore(t.Context(), id, dest, client.RestoreOptions{})
	require.ErrorIs(t, err, client.ErrPathsMissed)
}

func TestAnOrdinaryUserIsNotFailedForWhatOnlyRootMaySet(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root may set all")
	}
	g := newGateways(t)
	e := g.file("f", nil)
	e.User, e.UID, e.Xattrs = "root", 0, []tree.Xattr{{Name: "trusted.a", Value: "1"}}
	result, err := g.client("").Restore(t.Context(), g.save(e), t.TempDir(), client.RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 1}, []uint64{result.Owners.Count, result.Attributes.Count})
}
