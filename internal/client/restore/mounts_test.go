//go:build linux

package restore_test

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lockvault/lockvault/client"
	"github.com/lockvault/lockvault/internal/client/restore"
	"github.com/lockvault/lockvault/internal/protocol/api"
)

func TestARollbackOntoABlankDiskResumesAsItBegan(t *testing.T) {
	g, dest, options := newGateways(t), t.TempDir(), client.RestoreOptions{Delete: true}
	g.madeOf(dest).Volumes = &api.Volumes{Top: 1} // another volume
	id := g.saveUnder(asMount(folder("", 0o710)), g.links("a", "b", "c")...)
	dry := options
	dry.DryRun = true
	_, err := g.client("").Restore(t.Context(), id, dest, dry)
	require.NoError(t, err)
	for range 2 {
		ctx, interrupt := context.WithCancel(t.Context())
		after(t, restore.AfterRename, 1, interrupt)
		_, err = g.client("").Restore(ctx, id, dest, options)
		require.ErrorIs(t, err, context.Canceled)
	}
	_, err = g.client("").Restore(t.Context(), id, dest, options)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "shared", "b": "shared", "c": "shared"}, contents(t, dest))
	require.EqualValues(t, 3, statOf(t, dest+"/a").Nlink)
	require.EqualValues(t, 0o710, statOf(t, dest).Mode&0o777)

	require.NoError(t, os.Chmod(dest, 0o700))
	_, err = g.client("").Restore(t.Context(), id, dest, options)
	require.ErrorContains(t, err, "another volume", "the next restore finds files there")
}
